# A peer's restart hid five short logs

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

**Found by** an independent tester of earlier leads (a model).

**Symptom.** The payment nodes made an unproven start while the order nodes were down, and a payment process then restarted. The order nodes
started on old disks without a reboot, and served without a cancellation.

**Cause.** Only memory recorded that a quorum of the payment logs had reached their marks. Without that, the payment group seemed to have returned to a copy too.

**Fix.** The hard state has `QuorumAtMarksTerm`, which travels in the trailers and counts until the next recovery of a majority. An unproven start clears it, so a copy of the disk cannot claim it.

**Failed attempt.** A flag that each member stored for itself. The reboot of one machine, which then led again, still hid the rollback.

**Tests.** `TestShortLogsAreRefusedAfterRestartOfUnconfirmedPeers` and `TestShortLogsAreRefusedAfterUnconfirmedPeersRebootInTurn` in the simulator.

**Cost.** About one byte per log record and per message between members.
