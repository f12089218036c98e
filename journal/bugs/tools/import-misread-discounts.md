# `import` misread discounts and exited with 0 (N110), and refused ordinary files (N173)

**Found by** two independent testers (models). The columns of a sale were added after the rules against guessing, and had none of them.

| File | Stored | Now |
|---|---|---|
| WooCommerce's `on_sale`, which means discounted | Every other product could not be bought | Refused beside another `purchasable`, or if it is false in all rows without a sale price. The second rule covers an export without `purchasable`, and spares a file with our own `sale_starts_at`. |
| `Sale price` beside `Sale price incl. tax` | The first | Refused, as for `price`. The word "sale" had marked every heading as another quantity, also for the sale's own columns. |
| `Price €` beside `Sale price $`, or above `$9` | One currency | Refused. Signs, ISO codes and abbreviations are compared, so `EUR` matches `€`. |
| `Sale price` with `Date sale price starts` | No sale | Refused if a row has both, unless that sale has ended |
| A new sale without `sale_purchase_limit` | The limit of a sale that had ended | Refused unless the intervals overlap |
| `+0100`, `+01`, `UTC`, an hour of one digit | Refused for lacking a zone | Accepted |
| A parent row in an update of sales | Refused | Skipped |

A second tester (a model) broke the first fix both ways. It refused `Wholesale vendor` as a sale's end, a sale of 2020, and `R$` beside `BRL`. It accepted the flag beside sale prices of 0 or a `Compare at price`, and `kr` below `Price €`.

A third tester (a model) broke the second fix: `sale_price_effective_date`, `Sale date` and `SALESTARTDATE` lacked the listed words, `kr` passed beside `PLN`, and `CA$` beside `USD`. Both mechanisms were replaced.

- **Dates are found in the cells**, in numeric forms and with months' names. A future date in a discounted row is refused if its heading names the sale, or if no undiscounted row has a date in that column, whatever the heading.
  Headings decide only what cells cannot: whether a past date is a start or an end, and whether an unreadable cell is a date. The remaining list exempts shops' other dates, so a missing entry causes a refusal and no dropped sale.
- **Each symbol maps to the ISO codes that it can mean**, and two symbols conflict if they share none. Only a bare sign is still compared as a sign.

Refusing every future date beside a discount was rejected by reading: it would refuse a catalog with expiry or restock dates.
Under a heading that does not name the sale, two-digit years and foreign months were still dropped (16 of 16 spellings in a test). A two-digit year now counts within five years, so that `1.2.60` stays a version, and months are known in 13 languages.
Still undetected under such a heading: other spellings, and a column that also has dates in undiscounted rows. Its cells equal those of restock dates, so only a list of headings could tell them apart (`TestSaleDatesAlsoInUndiscountedRowsAreIgnoredAsExpected`).
The test that accepted a `Last sale date` in 2999 now has 2020, as in the tester's file, and the future date must be refused.

A fourth tester (a model) found that the search had made a WooCommerce export of 120,000 SKUs take 35 s of CPU time instead of 1.4: every ignored cell met a pattern of 250 names.
A cell now needs two numbers and a month's name for that pattern, and three numbers for a numeric one. Reading a similar file went from 17.2 to 1.6 s, in one run each on a busy machine (`TestOrdinaryCellsAvoidSearchForMonthNames`, `TestSelectedPatternFindsSameDates`).

That tester also mixed currencies under `Currency ID`, and as names or ISO numbers. Such a column must now have one value, unless both are known spellings (`TestColumnOfCurrencyNamesOrNumbersHasOneValue`).
A dated sale was still dropped under `Variant Sale Price`, and where the price equalled the sale price, as WooCommerce's API exports a running sale. Both are refused.
A fifth tester (a model) found that those fixes took `NULL` for a currency, and missed such a sale on its last day. Both are corrected. `USD` beside `US Dollar` stays refused, since no list has all names.

**Rejected:** aliases for WooCommerce's dates. They have no zone, so no export would load, and one with only untimed sale prices would be refused or would clear stored sales.
Dropping the old limit silently would sell past a limit that the operator may expect to stay.

**Tests:** `TestAmbiguousDiscountsAreRefused`, `TestUpdateReplacesOrClearsSale`, `TestSpellingsOfTimeZonesGiveOneTime`, `TestSaleUpdateSkipsParentRows`,
`TestFutureDateOfIgnoredSaleIsRefusedUnderAnyHeading`, `TestShortYearOrForeignMonthIsRefusedUnderAnyHeading`, `TestSaleThatHasNotEndedIsRefused`, `TestOtherDatesBesideSalePriceAreIgnored`, `TestAmountMustMatchCodeOfCurrencyColumn`.

**Cost:** some files that imported now need a `--column` or one more column. The changelog lists them. An unrelated future date that only discounted rows have is refused too.
