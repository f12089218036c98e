# `import` dropped the letters of a heading that is not UTF-8

Superseded by [an import without guessing](../../decisions/tools/import-without-guessing.md).

**Found by** an independent tester of [the fix for currency signs](import-windows-1252-currency-heading.md) (a model), on real processes.

**Symptom.** With `Ø Stock` in Windows-1252, or `Stock £` in code page 850, before a column `Qty`, a SKU got the stock 840 instead of 7. The same files in UTF-8 are read correctly.

**Cause.** The encoding is unknown, so the comparison drops invalid bytes, although they may be letters.

**Fix.** The file is refused, with a request for UTF-8, if such a heading is selected and another heading matches the same column.

**Cost.** A harmless byte, such as a no-break space after `Stock`, also causes that refusal beside a column `Qty`.

**Open.** Without another candidate, the heading still matches. Refusing it would also refuse ordinary headings with a no-break space or a currency sign of another encoding.

**Tests.** `TestLegacyHeadingBesideAnotherCandidateIsRefused`, and `TestOnlyLegacyHeadingLosesItsLettersAsExpected`, an expected failure.
