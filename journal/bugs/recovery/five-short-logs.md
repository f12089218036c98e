# Five logs that ended before their marks served

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

Found by an independent tester of recovery (a model): all order nodes lost their newest log file, and a cancelled key committed.

**Cause.** Five short logs counted as a restored copy, and only lost shared commits could contradict that.

**Fix.** The group remembers such a recovery until it is reconciled, and it is a mismatch with any peer that has not recovered too. An
unconfirmed order group now confirms no participant before all have matched, so a participant of a consistent copy is still unconfirmed
at every comparison. That also stopped a payment group from serving old balances that only the inventory group could disprove.

**Failed attempts.** Waiting before the first election would have ended the `rolled_back` report on the peers. A flag that spread to
all members outlived the return of the latest disks (1 of 600 random runs), so it now follows the leader's log.

**Limit.** After a reboot the marks are gone. A loss of only declines, creations or patches then went undetected, as it did if the peers had rebooted
before they saw the short logs. [A later fix](rollback-of-unshared-writes.md) detects both, once another group has learned those writes' log position.

**Tests.** `TestFiveShortLogsRefuseWithoutLostCommit`, `TestRolledBackOrderGroupConfirmsNoParticipant`, `TestConsistentCopyServesWhicheverSetsHaveRebooted`.
The later fix alone now passes the first; `TestShortLogsAreRefusedAfterRestartOfUnconfirmedPeers` still needs this one.
