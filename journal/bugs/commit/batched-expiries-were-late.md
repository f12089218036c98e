# Expiries that waited for a batch were late

**Found by** an independent tester (a model), on real processes without a fault. Two regressions of [the batches](../../decisions/performance/expiry-batches.md), a83a2637 and 3b07b13a, against P33.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| While 60 shoppers at their purchase limit kept retrying for the last unit, no hold of that SKU expired: 7 to 13 s late | Each reserved the unit and was declined, so the queue never drained. Beyond `maxDebitDelay` an expiry had no deadline, and no longer a rank either. | As for other credits, the oldest expiry waits only for `drainTime`. | `TestHoldExpiresBehindQueueThatNeverDrains` |
| With customers who send several holds at once, 3 to 5% expired up to 2 s late | A customer's next hold had the last unit, and could not commit before its expiry, which waited for that queue. Only the stall timeout ended that, and 3b07b13a had lengthened it. | That commit is reverted. A queued expiry also aborts and retries once its customer's next write is ready to commit. | `TestCustomersCommitPassesItsQueuedExpiry` |

The second cycle was in the journal as a cost that the deadline bounds. The wrong guess was that the deadline always applies.

**Cost.** One more attempt of such an expiry.
