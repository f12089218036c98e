# The coordinator is five packages, and a kind of write is one specification

**Problem.** `leader` had 40 fields and 126 methods in 26 files, all of which could change any of its state. A transaction's state was seven
booleans and its membership in five lists. Scheduling code tested for `Checkout`, `Refund` and `Deposit`, and assumed that the first
change was a payment. A hold has no payment, so it would have needed edits throughout. Two unit tests covered 2.2% of the package.

| Package | Owns | Calls back through | Covered by its unit tests |
|---|---|---|--:|
| `commit/operation` | One `Spec` per write: `Plan`, `Check`, `Apply`, and traits | nothing | 84% |
| `coordinator/twophase` | Attempts, votes, decisions, each customer's order, streams | `Decider`, 2 methods | 73% |
| `coordinator/scheduler` | `TransactionState`, `RetryReason`, deadlines, contention, `PlanStages` | `Host`, 4 methods | 85% |
| `coordinator/purchaselimit` | Counts of purchases, their cache and proofs | `Host`, 3 methods | 85% |
| `coordinator/liveness` | The check that a declined client still waits | `Host`, 2 methods | 87% |

`coordinator` keeps requests, the log's commands, the steps of a decision, card authorizations and the comparison of histories.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where is each package's state for a request? | Embedded in one pooled `transaction`, which a package reaches through an `Owner` field | A table by sequence in each package: a cache miss each. Type parameters: typed, but in every signature. Neither was built. |
| How does a callback know that its read finished at once? | It does not need to. `Advance` queues a call from within a decision, and `ContinueVoting` ignores a concluded attempt. | One wrapper of `StartRead` with the `isInline` flag inside: the same hazard in one place. |
| How does scheduling know an operation? | From its `Plan` where possible, such as whether it credits a row. The `Spec` has only what a stored record or a cancelled plan cannot show. | A flag for each old test of the operation, which a new `Spec` could forget. |

I expected the three flags of contention to be three reasons. They were five: a retry that waits for a count of purchases forgets that it
yielded, but not that its payment was contended. `PaymentContendedDuringCount` keeps that case.

## Evidence

The traces of 1,000 random seeds and of 585 scenario runs (commit, declines, contention, backup) are identical before and after.

The machine has no instruction counter, so these are Cachegrind's counts for the load simulator's whole process, once each, with the collector off:
`TestPrediction -nodes 10 -cores 8 -rate 50000 -seconds 2`, about 100,000 checkouts. They ignore cache misses.

| | Before | After | Per checkout |
|---|--:|--:|--:|
| Instructions, all commit | 10,525.3 M | 10,509.6 M | -157 |
| Instructions, 90% declined | 7,934.8 M | 7,941.4 M | +66 |
| Allocations under the coordinator's calls | 23,117 | 23,090 | 0.23 |
| Their bytes | 37.6 MiB | 36.4 MiB | |

Calls between the packages add about 400 instructions per commit, summed over five replicas. About 300 of them are the indirect `Apply`. Three changes repay that:
a stream is found by index instead of in a map (-340), the customer's hash is computed once instead of three times (-90), and a planned change has a group ID in place of a pointer.

## Adding a write

`internal/testing/sim/operations` registers a reservation in about 35 lines: a customer's key, stock only, at most three per customer. Without another change it
is replayed after a restart, is cancelled, obeys a purchase limit, and competes with checkouts for the last units of two inventory groups.
A real operation also needs its encoding in `schema`, its rows at the participants, and its endpoint. If its stored commits count toward purchase limits,
`orders.View.CountPurchases` must read them.
