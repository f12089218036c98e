# Short feed pages paused the bulk queue as full ones do

**Found by** an independent tester (a model), also in the last release. With 30 ms between zones, 1,000 checkouts/s and no fault, 128 consumers of one partition each got 429 for 69% of their pages, and 5 got no page in 20 s.

**Cause.** While shoppers' latency exceeds 25 ms, a bulk request is followed by a pause in proportion to its work, and a page counted by its `limit`. A group served about 30 pages of `limit=1000` per second, although they were nearly empty. The queue then became an overload.

**Fix.** A feed page's pause is scaled by the share of their limits that the last eight or so pages used, weighted by work. Full pages pause as before. A page counts at least 1 KiB, for the events of other partitions that it skips. The window still counts the limit, which bounds the responses' memory.

**Rejected,** by reasoning:

| Option | Why not |
|---|---|
| Shorten a page's pause once its size is known | That is one round trip later, when the pause has almost ended. |
| Ignore the link's latency, as [customers' pages do](pages-paused-for-link-latency.md) | The base latency needs periods without bulk work, which steady consumers never leave. A base taken near capacity would also let imports add half of it. |
| Count every bulk list by its size | A filtered list can scan many rows and return none. |

**Tests.** `TestShortFeedPagesPauseByTheirSize` (320 of 1,000 pages without the fix) and `TestFullFeedPagesKeepPausingAfterAndAmongShortOnes`. `TestBulkWorkPausesOnlyWhileShoppersAreSlow` has empty responses, so it now lists orders, with the same limits.
On real processes all 2,436 pages succeeded, with a median of 70 ms instead of 340 ms. So did all 305 of 16 consumers with `limit=10000`.

**Cost.** When short pages turn into full ones, the first few pause too briefly: 168 instead of 160 started in 4 s of the second test.

**What remains.** Full pages and other bulk work still yield to a link's latency. The window has eight pages of `limit=1000` per round trip.
