# A restore changed the order of one customer's events

Superseded by [The feed's order is a section of the backup](../../decisions/backup/feed-section.md).

**Found by** an independent tester of backups (a model).

**Symptom.** The restored feed had a second order before the refund that had made room for it under a purchase limit.

**Cause.** The feed is in log order, and a restore in the order of attempts. A staged cart got its attempt early and its position in the log late.

**Fix.** A customer's commits are logged in the order of their attempts; see [the purchase limit's race](../commit/purchase-limit-patch-race.md), also for the cost.
[Commits of earlier releases](restore-reordered-old-events.md) need the order of the feed.

**Test.** `TestCustomerCommitsInAttemptOrder` (sim). `TestRecoveryDeliversCustomerCommitsInOrder` required the wrong order as its set-up;
it now recovers the same three commits in the right one.
