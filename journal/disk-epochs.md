# A stale mark proved an old disk

Found by an independent tester of recovery (a model): a node returned to a disk after running on another one, and voted at once or panicked.

**Cause.** Only the local mark was consulted.

**Fix.** Each recovery takes an epoch that three other members store, and messages of earlier epochs are dropped. Cost: about 40 bytes per message between members, and new fields in the log.

**Test.** `TestProvenDiskDoesNotVoteAfterItsMemberRanOnAnother`.
