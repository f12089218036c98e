# A mass refund of large orders stopped all checkouts (N143)

**Found by** an independent tester (a model). With 15,000 concurrent refunds of 100 lines, no unrelated checkout committed, even 15 s after the last refund, and nodes reached 6 GB. Releases did the same.

**Cause.** A refund has 100 bytes until it has read its order, so each group started 1,000. After a second its window forgot them, and started the next 1,000.

**Fix.** Refunds and releases have their own queue and count by their lines, and slow work keeps counting: see [hidden work](../../decisions/overload/hidden-work.md).

**Wrong guess:** that a refund's cost is linear. With SKUs of 120 bytes, refunds ran at 300/s and left checkouts a p99 of 204 to 288 ms, while releases ran at 2,000/s with 49 ms.
A profile showed that inventory stores the whole refund once per line, 1.3 MB in all. Admission now charges that. The stored format is unchanged, so the copies remain.

**Tests.** `TestMassReturnOfLargeCartsDoesNotDelayCheckouts` (loadsim), `TestLargeRefundsCountByTheirLinesAndDelayNoCheckout`, `TestSlowRequestsKeepCountingUntilLaterOneCompletes`, `TestRefundCountsItsCopyForEachLine`.

**Cost.** A group has only a few of the largest refunds in progress, so their rate falls with the round trip.
