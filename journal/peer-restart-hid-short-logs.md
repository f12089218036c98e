# A peer's restart hid five short logs

**Found by** an independent tester of earlier leads (a model).

**Symptom.** The payment nodes made an unproven start while the order nodes were down, and a payment process then restarted. The order nodes
started on old disks without a reboot, and served without a cancellation.

**Cause.** Only memory recorded that a quorum of the payment logs had reached their marks. Without that, the payment group seemed to have returned to a copy too.

**Fix.** The hard state has the flag. An unproven start clears it, so a copy of the disk cannot claim it.

**Test.** `TestShortLogsAreRefusedAfterRestartOfUnconfirmedPeers` in the simulator.

**Cost.** One flag in the log format.
