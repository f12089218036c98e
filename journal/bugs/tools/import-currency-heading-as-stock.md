# `import` read the stock's value as its count

**Found by** a lead from a reading of the code (a model), which a developer (a model) reproduced.

**Symptom.** A file with the headings `Stock $` and `Qty` created SKUs with the stock of `Stock $`. `Limit $` became the purchase limit.

**Cause.** A heading could have symbols that the column's name lacks, so that `Price ($)` matches `price`. That applied to counts too.

**Fix.** A heading with a currency symbol matches only `price` and `balance`, or a `--column` name that has one.

**Cost.** A file whose only stock heading has such a symbol needs `--column`.

**Test.** `TestHeadingWithCurrencyIsNoCount`.
