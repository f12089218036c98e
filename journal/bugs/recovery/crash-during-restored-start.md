# A crash during the start from a copy needed trust-disk

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

Found by an independent tester of recovery (a model): every order group waited.

**Cause.** The count of five restored disks depended on a term in memory.

**Fix.** That term is in the log, and the disk counts as restored until its group is confirmed. The first version stopped counting it at the
next term, and another tester then showed the same wait after a crash during the first election.

**Tests.** `TestRestoredCopyServesAfterCrashOfFirstRecoveredMember`, `TestRestoredCopyServesAfterCrashDuringFirstElection`.

**Cost.** None beyond the [measured total](../../experiments/performance/cost-of-fixes.md).
