# A retry loop around `trust-disk` prevented the election

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** a developer of recovery (a model) in the simulator, from a lead of an earlier review.

**Symptom.** Three members had empty disks. With a `trust-disk` on each every 200 ms or less, the group had not recovered after 30 s. After a single call it took under 2 s.

**Cause.** Each repeat discarded the replica's floor, and a replica votes only while it has one.

**Fix.** A repeat replaces a trusted floor only if that is over 30 s old, or over 2 s old and no member that reported it still runs on the same disk.

**Failed attempt.** The 2 s alone passed in the simulator. An independent tester of the recovery fixes (a model) still prevented the election on real processes:
each new floor raises the term by 4,096, and a candidate that is rejected with such a term waits up to 3.2 s for its next campaign.

**Rejected.** Remembering an early repeat for later. It could give up a member that was still running when the operator consented.

**Tests.** `TestTrustDiskInRetryLoopElectsLeader` and `TestRepeatedTrustDiskKeepsFloorOfRunningMember` in the simulator.
`TestRepeatedTrustDiskReplacesFloorOfLostMembers` checks that a repeat still has its effect.

**Cost.** A repeat within those times has no effect. If one was needed, it must be run again.
