# A heading of symbols matched any other

**Found by** an independent tester of earlier leads (a model).

**Symptom.** `import --column price=€` took the prices from a `#` column or an unnamed one, and exited with 0. `Price €` also matched `Price $`.

**Cause.** Headings were compared by their letters and digits, of which those have none, or the same.

**Fix.** A name without letters or digits must equal the heading, and the heading needs each currency symbol of the name. `price` still matches `Price ($)`.

**Test.** `TestHeadingWithSymbolsMatchesNoOtherColumn`.

**Cost.** `--column price="Price €"` no longer finds a heading `Price`.
