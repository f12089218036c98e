# `import --decimals 2` multiplied the prices under `Price ¢` by 100

**Found by** an independent tester of upgrades and documents (a model), on real processes. The second release did the same.

**Cause.** Only cells were checked for a cent sign.

**Fix.** A heading of money with a cent sign is refused if `--decimals` is above 0.

**Cost.** A file that writes another currency with that sign needs another heading.

**Test.** `TestHeadingInCentsIsRefusedWithDecimals`.
