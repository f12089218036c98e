# A group that waits for a lost row stops its whole replica set after a reboot (open)

**Found by** an independent tester (a model), in a review of the fix of N156. 67b5aa4f has it too.

**Symptom.** `order-0` waited for a row that all five replicas had lost, and `order-1` sold. After a power failure of the order nodes, with intact logs,
`order-1` and `inventory-0` stayed `unconfirmed`, so every checkout got 503. After a kill without a reboot they served.

**Cause.** After a reboot of its majority, a group may be on old disks. It is confirmed once it, and every other group on those disks, has compared histories with all its peers.
The comparison uses applied state, and the blocked group applies nothing. So it neither matches its participants nor completes its own comparison.

**Options.** All were judged by reading; none was built.

| Option | Why not |
|---|---|
| Confirm without the blocked group | Its log can be the only evidence that the inventory group is on old disks. That group would sell units again. |
| Compare its state at the blocked entry | The commits after that entry are missing, so an intact participant looks ahead of it, and an old one can match. |
| Derive the history from the unapplied entries | It needs a second implementation of the apply's bookkeeping, and a leader that compares before it has applied its log. An error there is a wrong answer, in exchange for availability after two rare faults. |

**Since then** a group [defers such a change](change-of-lost-row-stopped-group.md), so it is blocked only before cluster version 2, or beyond the limits of that fix.

**Test.** `TestBlockedGroupStopsRebootedSetAsExpected` blocks the group's actors, because the simulator's lost rows affect only reads. It also asserts that the other group serves without a reboot, and once the block ends.
