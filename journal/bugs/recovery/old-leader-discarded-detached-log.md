# A leader on old disks discarded a detached log

**Found by** a developer of recovery (a model), who looked for other code that overlooks a detached log.

**Symptom.** A group ran on five old disks and refused requests. A latest disk returned without its store, and its intact log was erased.

**Cause.** Any leader whose log ended before the detached one's start declared that log uncommitted.

**Fix.** Only a confirmed leader without a known loss does.

**Test.** `TestLeaderOnOldDisksKeepsDetachedLog` in the simulator.

**Cost.** A replica with an obsolete detached log rejoins only after its group is confirmed.
