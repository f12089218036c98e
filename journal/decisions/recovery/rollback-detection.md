# Detecting a rollback of a whole group

**Problem.** Copying ten nodes one after the other under load and restoring the copies left 521 more charges than orders,
with a healthy status. After any restore, new orders reused lost IDs, and a saved event cursor skipped the new events.
Raft cannot see either: five old disks agree with each other.

## Between the databases

| Option | Result |
|---|---|
| Compare stream positions | The coordinator's position is volatile, so it is gone after the restart that a restore needs. |
| Compare log positions, with a random value per term | Needs a table of all terms on each side, and refuses when only empty entries were lost. |
| **Compare a count and a checksum of the shared commits** | Exact in both directions, 16 bytes per pair, 3 log bytes per commit. Chosen. |

The options were compared on paper. A coordinator resolves no reservation while the tallies differ, so the latest disks can
still return. The rolled-back leader has then fenced terms that the true history will use again. A coordinator therefore
adds a replicated offset to its Raft term, and raises it when a participant reports the term as used. The same command
replaced the leadership transfer that reopened a stream, which could fail.

A leader that recovered without a leader serves nothing until the other database confirms it. Otherwise a cancel could
store a decline for a key that was charged. Making inventory wait too was rejected: after a power failure, one order group
with a missing member would stop every other.

## Three wrong answers that a review found

| On ten processes with restored order disks | Cause | Fix |
|---|---|---|
| After a second start, with the payment nodes down, a charged key was cancelled. | The wait was in memory. | Its term is in the hard state. Fences and votes carry it, so no member leads without it. |
| Stock read 99,970 instead of 99,940 without end. | Inventory was on the same disks, so its tallies matched. | Groups wait for the order and payment groups on their disks. |
| With one lost commit, 3 of 6 checkouts were acknowledged, and then lost when the latest disks returned. | The other groups had lost nothing. | The same. |

A log command for the wait would leave a window before it commits. A jump in the term, as for `trust-disk`, adds up over
repeated recoveries until it looks like one. Refusing only once a neighbor has found a mismatch keeps more groups
available, but clients that are retrying commit before that.

Inventory now waits too, at the cost that first ruled it out. It served old stock for 2 s, and while the order group with
the lost sale was down, it could sell that unit again through another.

## Disks of two histories in one group

A second review restored old order disks, and then brought the latest ones back one node at a time. The refusing group had
meanwhile elected leaders, so its log had later terms. It gave each returning member a fence and a snapshot, and the last copy of
two acknowledged orders was gone. With 40 lost orders the latest logs were longer and survived, with unequal replicas.

| Option | Result |
|---|---|
| No fence while the group is unconfirmed | Not built. A second reboot would need an operator whenever the other database starts late. |
| The leader keeps the mismatch in memory | Not built. The last old disk still wins once the leader's has been replaced. |
| **All members store the mismatch, and give no floor to a member without it** | One flag in the hard state. Chosen. |

A member that merely reboots while its group reports its own rollback now waits too, until the operator has acted.

The opposite case is one later disk in a cluster that has served from a consistent copy. It was verified at once, with other rows,
and in the simulator it won an election and overwrote the four others. A recovering replica now stops if a fence or a quorum of verified
members lacks its last committed entry, and the check of appends no longer needs the jump in terms of `trust-disk`.

- The first version checked only the fence, which never comes if the replaced disk was the leader's.
- The second counted rolled-back members toward that quorum, and asked for the erasure of the latest disks.

That left a shorter history with the same terms, which Raft's log matching accepts. It had other rows and a healthy status.

| Option | Result |
|---|---|
| A random jump in the term after each recovery without a leader | Not built. Keys have 32 bits for a term, and the jumps must stay far below that of `trust-disk`, which leaves a collision in about 1,000. |
| A hash of all entries | Not built. It costs time per checkout, and migrated replicas start from different checkpoints. |
| **Each leader logs a random 64-bit ID together with the previous one, and repeats it in each fence** | One entry per election, 11 bytes per checkpoint. Chosen. |

Proposed in a round of its own, that entry delayed a new leader's first stream opening. One of 1,500 simulated failovers then took 406 ms
against a limit of 400; the medians were unchanged, and the longest before was 398 ms.

At first the fence was empty, and the leader's Replica repeated the ID after it. The gap was thought to cost only availability. But with that
Replica stalled and its node then killed, the diverged member won 12 of 36 simulated elections, and each time served its abandoned orders before
the tallies were compared. Now the fence is the ID. The Host takes it from the log, since a blocked Replica may need the fenced member for its repair.

A floor from reports has no such entry. If the next leader failed before it logged its ID and the diverged member succeeded it, that member served
nothing, but its ID stopped the four others for good. Of 2,100 simulated returns, with up to three leaders stalled or killed, 56 ended so.
Reports now have the ID and the committed indexes that it covers, and a member that three others contradict stops: 0 of 2,100.
The ranges overlap unless one log has a later ID, or has been truncated beyond the other's commit index.

## IDs and cursors

A consistent copy must serve unattended, so nothing may depend on noticing it. Each term starts its sequence at a random
48-bit value: 10 million lost and 10 million new orders of one group and term overlap with a probability of 8e-8. A value from
the clock was rejected, because a restored virtual machine can repeat its clock. The cost is 3 to 4 bytes per encoded attempt.

An event cursor carries a hash of its log entry's events, which contain those sequences. A refund event names the refund's
attempt too, since the same order can be refunded at the same index in two histories. Cursors of format 1 have no hash, and
are valid exactly at entries of format 1.
