package store

import (
	"strings"
	"testing"
)

// usesInitialVersion reports whether the stores of t write the files of a cluster before finalize-upgrade.
func usesInitialVersion(t testing.TB) bool {
	return strings.HasPrefix(t.Name(), "TestDamageAndRepairWithInitialClusterVersion/")
}

func TestDamageAndRepairWithInitialClusterVersion(t *testing.T) {
	for name, runTest := range map[string]func(*testing.T){
		"ScanIntactOmitsOnlyRowsOfDamagedBlock":                    TestScanIntactOmitsOnlyRowsOfDamagedBlock,
		"RepairIsFailingUntilDamageEnds":                           TestRepairIsFailingUntilDamageEnds,
		"FallibleReadsAndLoadsEndWhenRepairIsFailing":              TestFallibleReadsAndLoadsEndWhenRepairIsFailing,
		"RepairRefusesRowsOfAnotherHistory":                        TestRepairRefusesRowsOfAnotherHistory,
		"LaterRowOfAnotherHistoryIsRefused":                        TestLaterRowOfAnotherHistoryIsRefused,
		"FollowerPassesDamagedRowThatPeersHaveOnlyAsOfLaterIndex":  TestFollowerPassesDamagedRowThatPeersHaveOnlyAsOfLaterIndex,
		"BlockedReplicasRepairHolds":                               TestBlockedReplicasRepairHolds,
		"FileWithLaterRowHasItsIndex":                              TestFileWithLaterRowHasItsIndex,
		"BadSectorBehindIntactPageCacheIsRepaired":                 TestBadSectorBehindIntactPageCacheIsRepaired,
		"BadManifestBehindIntactPageCacheIsFound":                  TestBadManifestBehindIntactPageCacheIsFound,
		"BlockThatNoReplicaHasDoesNotPreventRepairOfOthers":        TestBlockThatNoReplicaHasDoesNotPreventRepairOfOthers,
		"PartialRepairWithLaterRowsIsSavedOnlyWithLaterCheckpoint": TestPartialRepairWithLaterRowsIsSavedOnlyWithLaterCheckpoint,
		"BadBlocksNextToLostOneAreRepaired":                        TestBadBlocksNextToLostOneAreRepaired,
		"ScanCrossesPartiallyRepairedBlocks":                       TestScanCrossesPartiallyRepairedBlocks,
		"RepairServesOnlyWritesAfterLostEntry":                     TestRepairServesOnlyWritesAfterLostEntry,
		"PartialRepairsGiveExactRowsOrErrors":                      TestPartialRepairsGiveExactRowsOrErrors,
		"IndexIsRepairedPartially":                                 TestIndexIsRepairedPartially,
		"RepeatedPartialRepairsKeepOneCopyOfRecords":               TestRepeatedPartialRepairsKeepOneCopyOfRecords,
		"FiveDamagedReplicasRepairEachOther":                       TestFiveDamagedReplicasRepairEachOther,
		"RepairRefusesRowsOfOtherIndexes":                          TestRepairRefusesRowsOfOtherIndexes,
		"RepairUsesPeersEarlierFiles":                              TestRepairUsesPeersEarlierFiles,
		"RepairWithLaterRowsIsSavedOnlyWithLaterCheckpoint":        TestRepairWithLaterRowsIsSavedOnlyWithLaterCheckpoint,
		"CheckpointThatRepairOvertakesIsDurable":                   TestCheckpointThatRepairOvertakesIsDurable,
		"LoadAndGetWaitForRepair":                                  TestLoadAndGetWaitForRepair,
		"SnapshotReplacesStoreBehindBlockedRead":                   TestSnapshotReplacesStoreBehindBlockedRead,
		"VerificationCoversEveryByte":                              TestVerificationCoversEveryByte,
		"BackgroundVerificationFindsDamageThatNeedsNoPeer":         TestBackgroundVerificationFindsDamageThatNeedsNoPeer,
		"StoreWithoutValidManifestKeepsItsFilesUntilReplaced":      TestStoreWithoutValidManifestKeepsItsFilesUntilReplaced,
		"CheckpointInDeletedDirectoryDoesNotBlockRepair":           TestCheckpointInDeletedDirectoryDoesNotBlockRepair,
		"NewFileWithKnownDamageIsNotCommitted":                     TestNewFileWithKnownDamageIsNotCommitted,
		"DamageFoundBeforeCommitIsSignaledAfterIt":                 TestDamageFoundBeforeCommitIsSignaledAfterIt,
		"ReplicasThatLackAdjacentFilesRepairEachOther":             TestReplicasThatLackAdjacentFilesRepairEachOther,
		"RepairsWithGapsBetweenSpansGiveExactState":                TestRepairsWithGapsBetweenSpansGiveExactState,
		"PowerLoss": TestPowerLoss,
	} {
		t.Run(name, runTest)
	}
}
