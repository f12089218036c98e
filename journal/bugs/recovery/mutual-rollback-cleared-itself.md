# A rollback onto an abandoned history cleared by itself

**Found by** an independent tester (a model), on real processes, in [a review](../../experiments/testing/review-of-history-fixes.md) of the fix of N124. It was listed as `mutual-rollback-clears`.

**Symptom.** After a return to a copy, the order nodes rebooted onto disks from before that return, and reported `rolled_back`. When the payment nodes followed, the report ended, and an acknowledged key committed again.

**Cause.** Each side lacked entries that the other knew, so [neither stored the missing position](proven-rollback-cleared-itself.md).

**No fix can do without a clock.** Let A and C be two histories since one copy. With orders on A and payments on C, the payment nodes move to A. If A ran first, that must be refused. If C ran first, it is the return of the latest disks, and must serve.
The nodes that ran the second history never saw the first, so the two runs differ only in their timestamps.

**Fix.** An order group logs its majority's time once it serves with all its participants, and sends it to each. In a mutual accusation, the side with the earlier time stores the missing position, and `status` names that side. Both times come from one group's clocks.

| Version | What was wrong |
|---|---|
| A time in each history ID | On paper: it rests on one leader's clock, and would leave an ID too few random bits. |
| Each side's own clocks | On paper: participants have no majority clock, and the databases' clocks can differ. |
| The time of the last match with all peers | By reading: with several replica sets, one old order group can match its peers while its set is refused. The time now waits for the confirmation. |
| Comparing any two times | 5 of 150 seeds of `TestRandomDiskHistories` failed. The volumes of a cluster that return after a second bootstrap are the earlier ones, and were refused for good. Histories now compare only if their first logged times are equal. |
| A first time for each group | A tester (a model) repeated a resize in both histories. Its new groups had equal IDs but different first times, so the report cleared. A new group now inherits its sources' earliest (`TestTargetInheritsEarliestFirstServiceTime`). |
| The time of the last election | That tester tried a copy out on other machines. Its disks then outranked the cluster, which had served throughout, so `status` blamed the latest disks and they stayed refused. The time is now renewed every 2 s, with a heartbeat (`TestHistoryThatKeepsServingOutranksLaterStartedCopy`). |

A time that is ahead of the present one counts as unknown, so clocks that ran fast do not disable the latest disks. Clocks that are slow after the return, by more than the time between both histories' last service, still can, if abandoned disks then start. So can the disks of a copy that has run elsewhere after the cluster's own last service. `salvage` recovers both.

**Cost.** From cluster version 2 on: one more log entry after a recovery, and about 13 bytes per stream every 2 s and in checkpoints.
An operator who goes back to an abandoned history on purpose must stop all nodes first, as for any copy.

**Open.**

- If wrong clocks reverse the order, the argument above applies (`TestMutualRollbackAfterWrongClocksEndsWithSecondReturnAsExpected`). So it does if the histories have parted before `finalize-upgrade`. By reading, two different resizes that give one ID different sources can compare as two bootstraps too.
- If only the abandoned history has resized, the other database adopts its groups, and has no time for them (`TestRollbackOntoHistoryWithAnotherResizeEndsAsExpected`).
  That test uses real processes, because the simulator has one layout for all histories. Without its resize, the retry stayed refused for 2 minutes. No fix was tried.
- Before `finalize-upgrade` nothing is stored (`TestRollbackBeforeFinalizedUpgradeEndsWithSecondReturnAsExpected`). 67b5aa4f must read the log until then, and its leaders would ignore any evidence.
  It skips the retired `RollbackReport` with any content, which could carry the position. That was not built, because command types are never reused. A `PeerPoint` that the old participant lacks covers only order groups, and misleads `salvage`.

**Tests.** `TestMutualRollbackEndsWithSecondReturn` is the former expected failure, now for both databases. `TestReportNamesGroupOnAbandonedDisks`, `TestAbandonedPeerWithFutureTimeLeavesNoEvidenceOnLatestDisks` and `TestOnlyTheEarlierOfTwoHistoriesIsBehind`.
