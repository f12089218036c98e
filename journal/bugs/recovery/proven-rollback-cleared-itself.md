# N124: a proven rollback cleared by itself

**Found by** an independent tester (a model), on real processes. A simulator test had asserted this behavior (U15).

**Symptom.** The order nodes rebooted onto an old copy, and the cluster reported `rolled_back`. When the payment nodes later rebooted onto the same copy, the report ended without any command, and an acknowledged key committed again.

**Cause.** The proof was only on the accuser's disks and in the leaders' memory.

**Fix.** The rolled-back group logs the position that it lacks (`command.MissingPoint`), and its checkpoints keep it. Every later comparison with that peer uses the position until the history contains it,
so both sides report the loss and refuse, with the existing messages. If only a digest or a backup's ID shows the loss, the stored position is one that no log reaches.
The record is part of the rolled-back history. The latest disks do not have it, and a fresh copy of all disks does not either.

A peer on disks of an abandoned history also accuses the latest disks. It differs in one respect: it lacks the position that the accused knows of it. So nothing is stored for a mutual accusation.
A participant learns the result from a message that can outlive a swap of its disks, so it stores only a loss that its own state confirms.

| Rejected | Why |
|---|---|
| Storing every accusation | `TestAbandonedPeerLeavesNoEvidenceOnLatestDisks` then never serves again. |
| Keeping `HasKnownLoss` after a match | It is a verdict without a position, which such a peer sets on the latest disks too. |
| Storing the accuser's current position as the peer's known one | It needs no new command, but `salvage` takes such a position as proof that its leader has served. |

**Cost.** A log command and a prefix of the checkpoint's metadata, both only from cluster version 2 on, and only in a rolled-back group. An operator who returns to a copy one database at a time, while the other runs, must copy the first again.

**Limits.** Nothing is stored before `finalize-upgrade`, or if the accuser's disks are replaced within the commit that follows the report.
A participant also stores nothing if only the digests differ, by fewer commits than it has pending prepares. That needs a copy from within about 500 ms of the coordinator's last logged position.
A mutual accusation stored nothing either, as a second tester (a model) showed. It has [its own fix](mutual-rollback-cleared-itself.md).

**Tests.** `TestProvenLossEndsOnlyWithLastEvidenceOfLostWrites` now requires the refusal, in both orders and across a reboot, and fails without the fix. `TestMissingPointOutlastsCheckpointUntilHistoryHasIt` covers the checkpoint.
