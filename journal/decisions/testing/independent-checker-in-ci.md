# An independent checker in CI, without a tolerance of time (U72)

**Problem.** `checkoutdb check` has no patches, batches, pages or partitions, and lets a decline happen at any time. An independent tester (a model) had written a checker with all of those, `historycheck`.
But it was not in the repository, and it passed on 67b5aa4f, which misjudges carts at a replaced sale (N102) and opens sales late (N103).

| Step | Result on 67b5aa4f, one run of 8 to 10 s each |
|---|---|
| Its tolerance of 250 ms lowered to 2 ms | Passed. Its random patches seldom replace a running sale beside a cart. |
| Also four clients that buy at a sale's start and during its replacement; 1 ms | One and three violations, and no false decline among them. A sale that starts at the patch's own millisecond is still within 1 ms. |
| **No tolerance; a request's start is rounded down to a millisecond, as timestamps are** | 4 false declines (N102), and 57 timestamps before their request (N103's lag). With 20 ms on all links, 4 and 39. |

Extending `check` was rejected: the value of a second checker is that it shares no model with the first.

`TestIndependentCheckerAcceptsHistories` runs it for 8 s over distant zones, and for 8 s under seeded kills, pauses and cuts.
It omits the limits on the delays of expiries, waiting consumers and disconnects, which a busy machine exceeds. The simulator checks those in virtual time, and the program checks them by default.
`--plant` is left out too, since a planted error can have a valid explanation in one record.

**Wrong alarms.** The first version failed 23 of 32 runs of correct code. The checker learns a SKU's versions only from ETags, and nobody had read the new clients' SKUs after their last patch. The final reads now cover every SKU.
