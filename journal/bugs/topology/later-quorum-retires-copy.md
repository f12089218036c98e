# Later disks made a copy adopt their resize

**Found by** a review of [the fix of N117](later-topology-deleted-stores.md) (a model). After a return to a copy from before a resize, the cluster adopted that resize, and the replaced groups reported `rolled_back` for good. It had two triggers.

## A member that kept running

**Cause.** A process stayed corroborated for life, so one member that the return had missed was as credible as a quorum.

**Fix.** Corroboration ends when the member has heard no quorum of its set for two ticks, or when another member's epoch falls. It is then earned again, as after a restart.
Both rules are needed: a fast return leaves no silence, and another set can return before the member's own.

The metadata leader keeps it, as does the only holder of a cutover that it has published. A restart would end their leaderships, and nothing else would make another node publish that cutover.

**Tests.** `TestMemberThatRunsThroughReturnSpreadsNoGroups` fails without either rule, and `TestIsolatedPublisherStillSpreadsItsCutover` without the exception.

**Cost.** A member that is cut off marks its answer to `GET /v1/topology` as uncorroborated. A member of the metadata group that was paused throughout can still answer another set before it hears its own.

## Three later disks of one set

This stays, because the same disks and messages arise when those three are right and all others were rolled back by accident. They then hold the only evidence of acknowledged writes.
The cluster must refuse, and [that evidence must outlast them](../recovery/proven-rollback-cleared-itself.md). No node can know that the operator meant to erase them. The outcome is that of three later disks without a resize.

**A built attempt.** It took changes of the groups only from the metadata group's set, apart from the cutover of a step that the receiver already had. `TestQuorumOfLaterDisksRetiresGroupsOfCopyAsExpected` then no longer showed the adoption.
But a retired group accuses nobody, so the adoption is the only record of the rollback. Once the three disks had returned to the copy too, the cluster served, and an acknowledged checkout's key was answered from the history without it.
`TestRollbackThatLaterQuorumHasShownOutlastsItsDisks` fails with that attempt, which was removed.

The ways out are those of any rollback: the latest disks, a fresh copy on all machines, a backup, or `salvage`.
