# One later disk made a cluster delete its stores (N117, N130)

**Found by** an independent tester (a model). After a return to a copy from before a resize, a spare's later disk or a running gateway made all members remove
their stores, or log `Lost`. Retired groups were also deleted while all five disks of their successor were empty.

**Cause.** Any peer's topology was merged, and the state `deleted` alone removed files. The controller asked only whether a member reported a problem, which an empty replica does not.

**Fix.** [Only corroborated members change a node's groups, and each deletion needs a proof](../../decisions/topology/corroborated-groups.md), which has the options that failed.
The controller also waits for three voters in every serving set. A spare or gateway whose groups the metadata leader keeps lacking restarts without its topology.

**What the first fix missed.** A second tester (a model) powered a member off between a cutover and its next checkpoint. Once its peers had deleted the group, it kept its replica for good, and `status` advised `recover-quorum`.
A recovering replica applies nothing, so it had no cutover ID, and its last committed entry follows the end of the successors' lineage. A cancelled target stayed likewise.
The proof now includes the resize commands in the committed entries after the checkpoint (`TestMemberThatRebootedAfterCutoverDeletesItsGroup`, `TestMemberThatRebootedBeforeCancellationDeletesItsTarget`).
Asking only about the lineage's last entry was rejected, because it says nothing about an abort and writes after that entry. The first test had rebooted the member only before the resize.

**Tests.** `TestGroupsOfGivenUpHistoryAreNotAdopted`, `TestNodeStoresDeletionOnlyWithProof` and `TestRetiredGroupOutlastsSuccessorWithEmptyDisks` fail without it.
`TestLaggingNodesAdoptGroupsOfQuorum` and `TestMemberThatMissedTheResizeDeletesItsGroup` cover what must still happen.

**Cost.** A deletion starts one or two seconds later, after one read per successor and replica. A node of the previous release still takes any topology.
