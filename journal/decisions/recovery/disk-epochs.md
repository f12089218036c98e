# A stale mark proved an old disk

Found by an independent tester of recovery (a model): a node returned to a disk after running on another one, and voted at once or panicked.

**Cause.** Only the local mark was consulted.

**Fix.** Each recovery takes an epoch that three other members store, and messages of earlier epochs are dropped. Cost: about 60 bytes per message between members, and new fields in the log.

Three other members must be able to write, so a rebooted majority [at first waited](../../bugs/recovery/reboot-beside-full-disks.md) if the other two had full disks. With only two, a quorum of
the other two and an earlier disk would not know the epoch. An independent tester of these fixes (a model) found that cost.

With a plain counter, an earlier disk's unfinished recovery could end a later disk's verification (1 of 8,000 seeds), so epochs follow the clock where they can.

**Tests.** `TestProvenDiskDoesNotVoteAfterItsMemberRanOnAnother`, `TestUnfinishedRecoveryDoesNotEndVerificationOfLaterDisk`.
