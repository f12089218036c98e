# Import read product names as dates

**Found by** an independent tester (a model), before any release had it. `import` refused a file without any date with "row 2 schedules a sale"
if a discounted row had a cell such as `4 Outdoor 30 L dry bags`, `2 Sets 30 pcs` or `10-12-30`. No data was wrong.

**Cause.** [The search for sale dates under any heading](import-misread-discounts.md) took every word that starts like a month in one of 13 languages, anywhere in a cell, with a two-digit year.

**Fix.** A month is a whole name or a real abbreviation. Outside the sale's own columns, a date with a two-digit year or a foreign abbreviation must be the whole cell, apart from times and a second date.
Those two rules still refuse the size `10-12-30`, so that form needs a time there.

**Rejected** by reading: requiring the whole cell of every date would silently drop a sale that is noted as `until 2030-02-01`.

**Test:** `TestNamesAndSizesAreNotReadAsDates`. All 11 of its names and sizes were refused before.

**Cost.** Under a heading that does not name the sale, `10-12-30` and `until 1/2/30` go undetected. A size that is exactly `10/12/30` is still refused as a date.
