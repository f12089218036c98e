# `salvage` refused histories with different resizes, and omitted earlier releases' undecided transfers (part of N175)

**Found by** an independent tester (a model), on real processes.

## Different resizes

- **Symptom:** dumps of two histories were refused even with `--prefer`, if each had resized.
- **Cause:** both give the next group IDs to their own groups, and the layouts were merged before `--prefer` was read.
- **Fix:** the preferred dumps give the layout. The other history's groups get unused IDs from the first difference on, also in its streams, counts, positions and lineage. They are then ordinary copies of their slots.
- **Rejected:** only skipping the check. Commit counts and positions are matched by ID, so one history's group would be evidence about another's.
- **Tests:** `TestHistoriesWithDifferentResizesNeedChoice`, and `TestSalvageOfHistoriesWithDifferentResizes` on real disks. `TestResizedGroupOfOtherHistoryGetsUnusedID` covers the new IDs, without which both still pass.
- **Limit:** three histories with different resizes are refused, and a backup alone cannot choose between two such dumps.

## Undecided transfers

- **Symptom:** the report of third-release dumps had no `undecided_transfer` for a prepared deposit, withdrawal or adjustment.
- **Cause:** those releases' prepares have no request, and `salvage` skipped such prepares.
- **Fix:** `dump` describes them from their change, and the report lists those without a record, with the account or SKU and the amount. No disk has their keys.
- **Tests:** `TestInspectDescribesTransferWithoutRequest`, `TestUndecidedTransferOfEarlierReleaseIsListed`. With the third release's binary and held decisions, all three kinds were listed.
- **Cost:** an optional field in a dump's description. An existing dump must be repeated to have it.
