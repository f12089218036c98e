# `import` drops the letters of a heading that is not UTF-8 (open)

**Found by** an independent tester of [the fix for currency signs](import-windows-1252-currency-heading.md) (a model), on real processes.

**Symptom.** With `Ø Stock` in Windows-1252, or `Stock £` in code page 850, before a column `Qty`, a SKU got the stock 840 instead of 7. The same files in UTF-8 are read correctly.

**Cause.** The encoding is unknown, so the comparison drops invalid bytes, although they may be letters.

**Not tried**, for lack of time: refusing the file if such a heading and another one match the same column.

**Test.** `TestLegacyHeadingLosesItsLettersAsExpected`, an expected failure.
