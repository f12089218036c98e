# `import` created look-alike names

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `'0012-34`, `5E+12`, a name with a byte order mark, and `BOOT` beside a stored name with two trailing spaces each became a new SKU with its own stock.

**Cause.** Similar names were found by looking up a fixed list of spellings ([import.md](../../decisions/tools/import.md)), and the patterns for apostrophes and scientific notation matched one form each.

**Fix.** No list of spellings is complete, so an import that would create a row scans the stored names and compares them normalized.
Normalization now covers all spaces, invisible characters and leading apostrophes. A new name loses the invisible characters around it, and is
refused if it has one inside. Joiners and variation selectors stay legal, because Persian and emoji need them. `5E12`, `12E-34` and `'90s-TEE` stay ordinary names.

**Tests.** `TestLookAlikeNameCreatesNoSecondRow`, `TestNewNameHasNoSpreadsheetArtifact`.

**Cost.** The scan's time grows with the table. 500,000 new accounts beside 1.5 to 3.5 million took 8.7, 7.0 and 7.5 s, against 5.7, 3.5 and 3.0 s
beside 1 to 3 million, in alternating runs on a shared machine. An import that creates nothing makes no scan.
