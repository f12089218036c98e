# Four empty disks counted as intact

Found by an independent tester of recovery (a model): while the payment disks were empty too, four empty order disks elected a stale member.

**Cause.** The first bootstrap step cleared the damage flag.

**Fix.** The flag stays, and is ignored only while no member has a log.

**Test.** `TestEmptyDisksStayDamagedWhileOtherDatabaseIsEmpty`.

**Cost.** None beyond the [measured total](../../experiments/performance/cost-of-fixes.md).
