# Test the faults that other systems have shipped

Each has a directed test. Those marked *sim* are under `internal/testing/sim`, and the others in `e2e` unless they name a package.

| Fault | Tests |
|---|---|
| Delayed heartbeat responses confirm a read on a deposed leader | `TestDelayedResponsesConfirmNoReadOnDeposedLeader` (sim), `TestLeaderPauses` |
| A crash stores the applied index without the entry's effects | `TestPowerLossDuringApplyKeepsReplicasEqual` (sim), `TestPowerLoss` (`internal/storage/store`) |
| A leader's timers act after its disk stall has deposed it | `TestLateAbortFromStalledCoordinatorChangesNothing` (sim), `TestStalledAndFullLeaderDisks` |
| A replica that lost acknowledged entries votes, or crashes on each start | `TestDamagedHolderOfCommitElectsNoLeader` (sim), `TestDamagedDiskDoesNotVoteWhileOtherHoldersAreDown` |
| An internal retry reports a committed transaction as failed | `TestLostInternalResponseNeverFailsCommit` (sim) |
| A late prepare succeeds after its abort was compacted away | `TestPrepareAfterAbortAndSnapshotReservesNothing` (sim) |
| A retry's error turns an unknown outcome into a failure | `TestRefusalAfterLostAnswerIsNotADecline` (sim), `TestCheckoutClassifiesAttemptSequences` (`client`) |
| A stale message changes a finished transaction | `TestReplayOfAllMessagesChangesNothing` (sim) |
| A commit races with its timeout | `TestCommitAndTimeoutAgreeInBothOrders` (sim) |
| An abort arrives before its prepare | `TestAbortBeforeItsPrepareReservesNothing` (sim) |
| Transactions stay in doubt after the coordinator's quorum returns | `TestBacklogResolvesAfterCoordinatorQuorumReturns` (sim), `TestBacklogResolvesWithoutClientTraffic` |
| A retry during a failover takes effect twice | `TestDuplicatesDuringFailoverHaveOneEffect` (sim), `TestLeaderKills` |
| A replica starts with a state older than its log | `TestStateOlderThanLogIsNotServed` (sim), `TestDamagedDisksAfterLogTruncation` |
| A follower with a conflicting log receives snapshots forever | `TestConflictingTailNeedsFewSnapshots` (sim), `TestDamagedDisksAfterLogTruncation` |
| One failed node slows all requests, or a lost disk has no procedure | `TestZoneLoss`, `TestTwoDamagedDisksPerGroupRejoin`; `checkoutdb scenario` measures the latency |
| Stalled checkouts keep their SKU locked | `TestBacklogResolvesWithoutClientTraffic`; `checkoutdb scenario` measures the latency |
| A rejected duplicate releases the accepted attempt's stock or funds | `TestOneKeyAtTwoCoordinatorsKeepsTheAcceptedAttempt` (sim), `TestConcurrentDuplicatesAtAllNodesHaveOneEffect` |
| The last unit is sold twice, to two buyers or on two lines | `TestThousandBuyersGetOneUnit` |
| A failure after the commit leads to a second order | `TestRetryAfterDisconnectReturnsTheOneOrder` |
| The client treats a request in progress as a final error | `TestRetryAfterDisconnectReturnsTheOneOrder`, `TestCheckoutClassifiesAttemptSequences` (`client`) |
