# The simulator destroyed all five stores of a group

**Found by** a developer of recovery (a model), with seeds 20024757, 20041665 and 20052587 on fdd8500.

**Symptom.** Four replicas waited for a checkpoint, and the fifth was empty. No copy of the group's rows was left, so the refusal was right.
In the other two seeds, three disks were damaged, and the entries before the detached logs were on no disk.

**Cause.** A replica with a verified log and a lost store stops counting as damaged at its next write of the hard state. The simulator then damaged the next one.

**Fix.** The faults are unchanged. A progress timeout is accepted only if, both directly after an injected damage and at the timeout, over two replicas are unusable and a committed entry is on no disk (`destroyed.go`).

**Failed attempt.** Damaging a third replica only if another member's checkpoint reaches their logs. An independent tester (a model) showed that this hid [a lost write](../recovery/floor-ignored-detached-log.md), and wrote the fix.

**Test.** Those seeds, on that commit with this change.

Two later seeds that waited without a destroyed entry showed [a bug of the system](../recovery/detached-log-beyond-other-logs.md).
