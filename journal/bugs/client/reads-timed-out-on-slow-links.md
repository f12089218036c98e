# With 70 ms on all links, 6% of `bench`'s reads timed out

**Found** beside the [review of the speed-ups](../../experiments/testing/review-of-loop-and-client-speedups.md). Release 67b5aa4f has it too.

**Cause.** Only reads of popular SKUs failed. They wait for the row's reservations, and took 600 ms against the Go client's 500 ms. A checkout's retry joins its transaction, but a read's starts again.
The timeout doubled only after the fourth attempt, so each read needed five, and their wait for the retry budget grew beyond the run's 4 s.

**Fix.** A read that has timed out gets twice the timeout at the same node. The table is of the first version, which doubled after every attempt, at any node.
An independent tester (a model) showed that it delayed failovers: an unrouted read waited 3.6 s for a paused zone, against 1.0 to 2.2 s with 67b5aa4f (`reads_wait_behind_balancer.py`).

| 12,000 checkouts/s for 20 s, one run each | Unanswered reads, of 24,000 | Their p99 | Retries |
|---|--:|--:|--:|
| Before | 1,419 | 4.5 s | 16,498 |
| After | 0 | 1.2 s | 1,844 |

**Wrong guess:** that the leader's window or the gateway's limit held them back. Nothing was shed.

**Cost.** Behind a proxy that keeps selecting a dead node, a read's third attempt starts after 1.5 s instead of 1 s. An unrouted read over slow links still needs five attempts. Any such read wastes its first attempt unless `AttemptTimeout` is raised.

**Tests.** `TestReadTimeoutDoublesAfterEachTimeout`, `TestReadTimeoutGrowsOnlyOnceAndAtSameNode`.
