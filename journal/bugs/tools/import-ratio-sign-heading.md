# A heading with another percent sign matched a price column's name

**Found by** a developer (a model), who reproduced a lead in a unit test, after [the fix for headings of symbols](import-symbol-heading.md).

**Symptom.** `Sale price` still matched `Sale price ％`, and headings with the small, Arabic and per-mille signs.

**Cause.** Unicode classes those signs as punctuation, which the comparison ignores. Only `%` was an exception.

**Fix.** The name and the heading must have the same kind of ratio sign.

**Test.** `TestHeadingWithSymbolsMatchesNoOtherColumn`.

**Cost.** A column with such a sign needs that kind of sign in `--column`.
