# Trusted members that restarted gave up a silent holder after 2 s

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** a developer (a model), from a tester's lead, in the simulator and on real processes.

**Symptom.** Three empty members had taken their floor by `trust-disk`, and the two holders were paused for 17 s. The three restarted during a `trust-disk` loop, and elected a leader without an acknowledged order.
Without the restart nothing was lost.

**Cause.** Only memory had the floor and the members that had reported. A member that a process has never heard counts as missing after 2 s.

**Fix.** A log that ends before its stored `TrustedTerm` shows an unfinished `trust-disk`. Every member then counts as having reported, and is awaited until it has been silent for 30 s since the start.
The same steps on real processes then lost nothing.

**Cost.** After such a restart, `trust-disk` takes up to 30 s if a member is missing.

**Limit.** A replica that had taken no trusted floor [still waits only 2 s](trust-disk-dropped-holder-silent-since-start.md).

**Test.** `TestRepeatedTrustDiskAwaitsSilentHolderAfterRestart`. Its first version passed without the fix, because probes that were in flight reached the new processes.
