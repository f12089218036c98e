# The simulator destroyed all five stores of a group

**Found by** a developer of recovery (a model), with seeds 20024757, 20041665 and 20052587 on fdd8500.

**Symptom.** Four replicas waited for a checkpoint, and the fifth was empty. No copy of the group's rows was left, so the refusal was right.
In the other two seeds, three disks were damaged, and the entries before the detached logs were on no disk.

**Cause.** A replica with a verified log and a lost store stops counting as damaged at its next write of the hard state. The simulator then damaged the next one.

**Fix.** It damages a third replica only if another member's checkpoint reaches their logs. Sparing only the last store covered only the first seed.
Counting such replicas as damaged was rejected, because no run would then have three unusable replicas.

**Test.** Those seeds, on that commit with this change. No check or limit has changed.

**Cost.** The seed that found [a lost write](floor-ignored-detached-log.md) no longer reaches it. A scenario covers that bug.
