# The simulator destroyed all five stores of a group

**Found by** a developer of recovery (a model), with seed 20024757 on fdd8500.

**Symptom.** Four replicas waited for a checkpoint, and the fifth was empty. No copy of the group's rows was left, so the refusal was right.

**Cause.** A replica with a verified log and a lost store stops counting as damaged at its next write of the hard state. The simulator then damaged the next one.

**Fix.** It spares a group's last usable store. Counting such replicas as damaged was rejected: it would have hidden [a lost write](floor-ignored-detached-log.md).

**Test.** That seed. No check or limit has changed.
