# Checkouts on starved nodes delay expiries (U47, open)

**Found by** [an independent checker](../../experiments/testing/promise-check.md) (a model), as expiries up to 4.9 s late while other programs starved the nodes. Another model reproduced it in the load simulator.

Eight holds of 100 lines are due 3 s after the load and the fault begin. One seed each:

| Ten nodes | Checkouts/s offered; committed | The last expiry is late by | With an eighth of the leaders' least window |
|---|---|--:|--:|
| Stopped for 80% of the time | 4,000; 3,954, and 40,000; 20,386 | 0.1 and 0.2 s | |
| Stopped for 95% | 4,000; 2,328 | 0.8 s | |
| Two shared cores, 4 times slower | 4,000 to 40,000; 103 to 5,136 | At most 0.15 s | |
| 8 times slower | 4,000; 258 | 2 s | 0.5 s |
| 12 and 16 times slower | 4,000; 0 | Over 6 s | Over 6 s |
| 16 times slower | None | 0.25 s | |

So an overload alone leaves expiries in time. They are late once the nodes are so starved that hardly any checkout is timely.

**Cause.** An expiry bypasses admission, but is a commit on the same threads, streams and logs as the checkouts that have started. Those nodes need seconds for them and for the retries that they read.

**Attempt.** A smaller window helped in one of three cases, and is the size that keeps fast leaders busy, so it was not kept. A priority cannot help much, by reading: a stream's batches and a log's entries apply in order.
No rule keeps the promise on nodes without CPU time. Marking a hold expired earlier would break the promise that its units are then back.

**Test.** `TestCheckoutsOnStarvedNodesDelayExpiriesAsExpected`.
