# trust-disk took effect after the leader of a copy had stopped

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of the recovery fixes (a model), in 6 of 20 random runs on real processes that used `trust-disk` during this wait.

**Symptom.** An operator trusted a latest disk that [waited for the confirmation of a copy](latest-disks-inherited-rollback.md), with no visible effect, and went on returning the latest disks.
The group then asked for disks that had already returned. No run had a wrong answer or a lost write.

**Cause.** A trusted replica takes no floor from reports while a leader exists, but the consent stayed. When the leader stopped for its own disk's return,
the replica took the old disks' log, and with it the record of their rollback. The consent also covered any loss of that group.

**Fix.** The replica drops the consent, and logs that, while it waits for a leader's copy to be confirmed.

**Cost.** If the group loses that leader for good, `trust-disk` must be repeated.

**Test.** `TestTrustDiskBesideLeaderOfCopyHasNoLaterEffect`.
