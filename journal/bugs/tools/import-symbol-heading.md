# A heading of symbols matched any other

**Found by** an independent tester of earlier leads (a model).

**Symptom.** `import --column price=€` took the prices from a `#` column or an unnamed one, and exited with 0. `Price €` also matched `Price $`.

**Cause.** Headings were compared by their letters and digits, of which those have none, or the same.

**Fix.** A name without letters or digits must equal the heading, and the heading needs each symbol of the name. `price` still matches `Price ($)`.

The first version compared only currency symbols. An independent tester of that fix (a model) then imported prices from `Sale price %`, and with an empty `--column price=`
from an unnamed column. Both are now refused.

That left [other percent signs](import-ratio-sign-heading.md).

**Test.** `TestHeadingWithSymbolsMatchesNoOtherColumn`, `TestEmptyHeadingIsRefused`.

**Cost.** `--column price="Price €"` no longer finds a heading `Price`, and a column without a heading cannot be imported.
