# A retry loop around `trust-disk` prevented the election

**Found by** a developer of recovery (a model) in the simulator, from a lead of an earlier review.

**Symptom.** Three members had empty disks. With a `trust-disk` on each every 200 ms or less, the group had not recovered after 30 s. After a single call it took under 2 s.

**Cause.** Each repeat discarded the replica's floor, and a replica votes only while it has one.

**Fix.** A repeat replaces a trusted floor only if that is over 2 s old, the time after which an untrusted recovery starts again.

**Rejected.** Remembering an early repeat for later. It could give up a member that was still running when the operator consented.

**Test.** `TestTrustDiskInRetryLoopElectsLeader` in the simulator.

**Cost.** If the floor's only holder fails within those 2 s, a repeat within them has no effect, and must be run again.
