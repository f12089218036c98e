# A damaged manifest of the third release blocked `restore` (N171)

**Found by** an independent tester (a model).

**Symptom.** `restore` without `--point` refused, although a later point included the damaged one.

**Cause.** A damaged point's ID is its file's name. For the third release that is `manifest`, which no `included_points` had.

**Fix.** A point that includes that one lists it under both IDs. Earlier releases ignore an ID without a file.

**Not covered.** If the manifest is damaged before this release has added a point, `restore` still needs `--point`. An included ID without a file could be that of a pruned point, so it proves nothing.

**Test.** `TestDamagedLegacyManifestBlocksDefaultPointUnlessIncluded`.

**Cost.** One more entry in `included_points`.
