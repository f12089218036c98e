# A late `trust-disk` ignored slow members

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent reviewer of recent fixes (a model).

**Symptom.** Three empty disks had waited for 35 s. After `trust-disk` they elected a leader at once, although both intact members were sending probes.

**Cause.** The 30 s limit on the wait for their reports counted from the start of the recovery.

**Fix.** It counts from the first `trust-disk`.

**Test.** `TestLateTrustDiskAwaitsReportsOfSlowMembers` in the simulator.

**Cost.** `trust-disk` always takes at least 200 ms to have an effect.
