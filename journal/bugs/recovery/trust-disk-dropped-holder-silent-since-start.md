# `trust-disk` gives up a paused holder 2 s after a restart (open)

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes.

**Symptom.** The only holder of an acknowledged checkout was paused for 15 s. Three empty members restarted meanwhile, during a `trust-disk` loop, and elected a leader without that checkout.
Without the restart they wait 30 s.

**Cause.** A member that a process has never heard counts as missing after 2 s, and a replica without a trusted floor stores nothing of its members' reports.

**Failed attempt.** Waiting 30 s unless the member's machine refuses a connection kept the checkout in the simulator. But a powered-off or cut-off machine refuses nothing either,
so the usual case of `trust-disk` waited too, and eight simulator tests of it failed. A longer pause would still lose the checkout: the call is the operator's consent to give up unreachable members.

**Not tried.** Storing which members have reported, which needs a new field in the log.

**Test.** `TestTrustDiskGivesUpHolderThatIsSilentSinceStartAsExpected`, an expected failure.
