# Importing over existing rows

An import of sale prices printed them, changed nothing and succeeded. A cell `"tent "` was trimmed, and became a second SKU.

| Option | Decision |
|---|---|
| Create first, and compare only if some rows existed | Cheapest, but leaves a half-applied file and cannot see `tent ` when it creates `tent` |
| A point read per row | Has no `supplied`, so a rerun after the first sale would fail; also blind to similar names |
| One scan, then a plan, then the writes | Chosen first. Its cost is the table's size even for a small file: 9 to 62 s for 500,000 accounts, against 1.5 s in the release. |
| Range seeks for each name in every group | Finds any trailing spaces, but a seek uses no filter: an estimated 18 s for that file, and more with more groups |
| A stored table of the names that are not normalized | Exact, but replicas would have to agree on a Unicode version, and five paths create rows |
| **Bulk lookups of each name's likely spellings, then a plan, then the writes** | Chosen. A plain name has three spellings, and an absent one costs only filter probes. A stored name with two spaces, or a no-break space, is found only by its exact cell. |

Keeping the spaces inside quotes would fix only the reported input: spreadsheets do not quote a trailing space, and files that relied on
trimming would create new SKUs. So names are matched after trimming and Unicode composition. The exact cell wins, then the trimmed name,
and any other similar name is an error. Letter case is not folded, because opaque customer IDs can differ only in case.

Of 124 generated variants of two files, none was misread; the others were refused with the row and the cause. Scientific notation stays
refused, since spreadsheets round it. An empty `on_sale` cell is an error: people leave it empty for "no", while the default is "yes".

With the lookups, 500,000 new accounts take 4.6 to 5.2 s beside 1 to 2 million stored ones, and 4.2 to 5.8 s beside 2.5 to 3.5 million. The release takes 2.5 to 2.7 s,
at 14 to 19% steal time like the first three. The 2 s are 1.5 million lookups, and buy the refusal of a differing file before anything is written.
