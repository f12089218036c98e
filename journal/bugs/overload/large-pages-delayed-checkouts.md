# Pages of large orders delayed checkouts by seconds (N147)

**Found by** an independent tester (a model). Beside 1,000 readers of order histories with 100-line orders, checkouts had a median of 2.6 s.

**Cause.** A page counted 1.6 KB for its 256 KB, and ran in the replica's loop, whose limit counted only rows. Reads and writes also shared the work of one step, reads first, so no write started while reads waited.

**Fix.** Customers' pages have their own queue, each queue has its own step, and a read counts by [the size of recent responses](../../decisions/overload/hidden-work.md).
Large pages pause while shoppers are slow, and leave the replica's loop after 64 KiB.

**Rejected.** Making all lists bulk work. The tester's control had a p99 of 142 ms that way, but a shopper's short list would wait behind the feed and imports.

**Tests.** `TestLargeResponsesStartFewPerStepAndDelayNoCheckout`, `TestReadOfFewLargeRowsLeavesStoreGoroutine`.

**Cost.** While pages raise shoppers' latency beyond 25 ms ([a link's does not count](pages-paused-for-link-latency.md)), the largest histories are slow: 3,000 readers got 26 lists of 100 orders per second, and 429s. Short lists share their queue.
