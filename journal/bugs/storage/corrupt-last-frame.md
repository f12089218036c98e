# A corrupt last frame lost an acknowledged write

Found by an independent tester of recovery (a model): three logs had a corrupt last write after a reboot.

**Cause.** Without the mark, that looks like a torn write, which must not count as damage. The report said that two other members had the
write. That version did not reproduce in 200 simulated runs, because the floor is the longest log; the loss needs a write on only those three.

**Fix.** A log that has been idle for 100 ms stores its commit index in one more frame. Cost: one write after each burst, none under load.

**Limit.** A power loss within about 200 ms of the write, together with corruption of that frame on all its holders.

**Test.** `TestCorruptLastFrameOfThreeLogsLosesNothing`.
