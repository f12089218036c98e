# `import` read `Stock £` as the stock in a Windows-1252 file

Superseded by [an import without guessing](../../decisions/tools/import-without-guessing.md).

**Found by** an independent tester of the storage fixes (a model), on real processes.

**Symptom.** Excel's plain CSV with the headings `Stock £` and `Qty` created a SKU with the stock 840 instead of 7. `Limit £` became the purchase limit.

**Cause.** The symbol's byte is invalid UTF-8, and was dropped, so the [earlier fix](import-currency-heading-as-stock.md) covered only `$` in such files. `‰` was dropped likewise.

**Fix.** In a heading or `--column` name that is not UTF-8, the currency and per-mille signs of Windows-1252, and the euro sign of Mac OS Roman, are decoded before matching.

**Rejected.** Counting every invalid byte as a currency symbol would refuse `Stock` with a no-break space. Decoding all of Windows-1252 would make a letter of the Macintosh euro sign in `Price €`.

**Cost.** In another legacy encoding, a heading with one of these seven bytes may need `--column` or UTF-8. Symbols that such an encoding has at other bytes are still dropped.

**Test.** `TestWindows1252HeadingKeepsItsSymbols`.
