# A run directory that missed a start flagged the latest disk

Superseded by [one location for the marks](../../decisions/recovery/one-location-for-marks.md).

**Found by** an independent tester of the storage fixes (a model), on real processes.

**Symptom.** Three intact disks were flagged, and checkouts got 503 until `trust-disk`. No write was lost. A and B are run directories.

| Form | Sequence | State |
|---|---|---|
| 1 | An old copy starts with B. A is emptied, and the latest disk serves with it. A second copy starts with B, undetected, and then the latest disk. | Fixed. It was a regression of [ignoring superseded marks](../recovery/previous-mark-hid-later-lineage.md). |
| 2 | The same, but the latest disk serves without a run directory. | Open. It is a regression of [copying marks](../recovery/rollback-with-changed-run-directory.md), which stays because an undetected rollback is worse. |
| 3 | The node leaves A for an empty disk without a run directory, serves, and returns to A. | Open, and older than both changes. |

**Cause.** In the first two forms, B keeps a copied mark that no later start updates. The second copy reaches it, takes over its evidence, and so accuses the latest disk. In the third, nothing leads to the abandoned disk's mark.

**Fix of form 1.** If the links omit the directory that the disk names, and it has an unrevoked serving mark and a later start, that mark is copied too. The second copy is then detected.

**Rejected for form 2,** by reasoning and without a prototype. A start without a run directory could remove the linked marks, but an old disk would then erase the evidence against itself.
If a disk did not take over the evidence of a copied mark, that mark would accuse the latest disk after an ordinary change of run directory.

**Clock.** The order of starts comes from the links' modification times. A stored counter cannot replace them: a start on an empty disk with a new run directory can read no earlier value.
A clock that is set back between two starts reverses their order, so a former disk is missed or the latest one is flagged. No test covers that.

**Cost.** A few more file reads at a start with a changed run directory.

**Not examined.** One flagged disk in the tester's random sequences, also after a start without a run directory, was not minimized.

**Tests.** `TestOutdatedRunDirectoryYieldsToLaterMark`, and the expected failure `TestLatestDiskAfterStartWithoutRunDirectoryIsFlaggedAsExpected` for forms 2 and 3.

**Also open.** An independent tester of this fix (a model) hid an old copy, which then got the latest disk flagged, with two changes of the run directory between disk swaps in one boot. The fix ignores a revoked mark, and the links of the directory that the disk names.
Following both chains was not tried, and this variant has no test of its own.
