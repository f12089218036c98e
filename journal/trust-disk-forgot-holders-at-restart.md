# Trusted members that restarted gave up a silent holder after 2 s

**Found by** a developer (a model), from a tester's lead, in the simulator and on real processes.

**Symptom.** Three empty members had taken their floor by `trust-disk`, and the two holders were paused for 17 s. The three restarted during a `trust-disk` loop, and elected a leader without an acknowledged order.
Without the restart nothing was lost.

**Cause.** Only memory had the floor and the members that had reported. A member that a process has never heard counts as missing after 2 s.

**Fix.** A log that ends before its stored `TrustedTerm` shows an unfinished `trust-disk`. Every member then counts as having reported, and is awaited until it has been silent for 30 s since the start.
The same steps on real processes then lost nothing.

**Cost.** After such a restart, `trust-disk` takes up to 30 s if a member is missing.

**Limit.** A replica that has taken no trusted floor stores nothing of its members' reports. It still gives up a member that it has not heard within 2 s of its start.
An independent tester of the recovery fixes (a model) lost a checkout that way, by repeating `trust-disk` after such a restart while its only holder was paused. That call is a new consent to give up a missing member, and the runbook says so.

**Test.** `TestRepeatedTrustDiskAwaitsSilentHolderAfterRestart`. Its first version passed without the fix, because probes that were in flight reached the new processes.
