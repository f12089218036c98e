# A reboot in a restore's first election left the group waiting for empty disks

**Found by** `TestFirstCommandSurvivesInterruptedCreation`, in about one of 20 seeds. The test was first weakened to an expected failure.

**Cause.** A group that `restore` creates has a first entry, which is the target of every member. A member without it votes while its disk is still marked as empty.
Empty disks counted as intact only while no report had an entry of a leader. If the leader stored its first entry and rebooted, up to four disks counted as lost.
A plain `bootstrap` has the target 0, which every voter has reached, so it was not affected.

| Option | Result |
|---|---|
| `CreateGroup` clears the mark | A group that a resize adds creates itself on any empty disk, also on one that was erased during the import. |
| **A member clears the mark when it takes the target of a group that has never had a leader** | Chosen. It stores what the round has just shown. The leader and its two voters are then intact in every later round. |

A round with a given-up member, or with more than two damaged disks, clears nothing.

**Tests.** `TestNewGroupRecoversFromRebootOfItsFirstLeader` fails on every seed without the fix. The first test is as strict as before.
