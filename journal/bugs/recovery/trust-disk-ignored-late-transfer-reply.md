# `trust-disk` discarded a log during a transfer over a slow link

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of [the fix for transfers](trust-disk-discarded-own-log-during-transfer.md) (a model), on real processes. With a delay of 800 ms or more, a checkout was lost in 3 of 3 runs.

**Cause.** The holder asks the next member after 500 ms, and ignored the replies of the previous one, which was sending.

**Fix.** Any member's reply that it is sending postpones the discard. `status` still does not name such a transfer.

**Cost.** None beyond that of the first fix.

**Test.** `TestTrustDiskKeepsLogDuringTransferWithLateReplies`.
