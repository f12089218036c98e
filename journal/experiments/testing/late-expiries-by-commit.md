# The seeds with over 30 late expiries were no regression

[A review](review-of-follow-up-fixes.md) saw 6 of 281 seeds of `TestBundlesOfConcurrentCustomersExpireLateAsExpected` above its old limit of 30, against none at 0fcbc3bd, and suspected f4e48c03.
A model counted the late expiries of that load in seeds from 300 on.

| Build | Seeds | Mean, with its standard error | Over 10 | Over 20 | Over 30 | Maximum |
|---|---|---|---|---|---|---|
| 0fcbc3bd | 301 | 3.26 ± 0.34 | 28 | 7 | 3 | 54 |
| e50c00ba | 300 | 3.28 ± 0.33 | 22 | 9 | 2 | 40 |
| e50c00ba, with a cart listed only at its last contended row, as before f4e48c03 | 171 | 3.70 ± 0.52 | 17 | 7 | 2 | 41 |

Seeds below 300 gave 0 of 289 and 5 of 279 over 30, like the review. Over all seeds that is 3 of 590 against 7 of 579, which chance explains.
So both builds broke the old limit in about 1% of seeds, and the test's first seed had become one of them. The review had tested the tail after seeing it.

Without `markSlowDebits` of 750d4470, eight seeds gave identical counts.

The tail had [a cause in both builds](../../bugs/commit/busy-queue-suspended-expiry-deadline.md). With its fix, the test has its form from before e8d5c73a again.
