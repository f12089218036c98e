# A crash during the start from a copy needed trust-disk

Found by an independent tester of recovery (a model): every order group waited.

**Cause.** The count of five restored disks depended on a term in memory.

**Fix.** That term is in the log.

**Test.** `TestRestoredCopyServesAfterCrashOfFirstRecoveredMember`.

**Cost.** None beyond the [measured total](cost-of-fixes.md).
