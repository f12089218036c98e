# An operator names the lost members

**Problem.** `trust-disk` told one replica to continue with the reports that it had. It could not know which silent member was dead, so
timers decided: 30 s, or 2 s after a restart. Sixteen entries in `bugs/recovery` with `trust-disk` in their names adjust those timers, and one
case stayed open: a paused holder of the last writes was given up after 2 s. The command also accepted losses that other groups knew.

This replaces those entries, trusted-term-refused-checkpoint, and [explicit consent](explicit-consent.md).

## Where the decision lives

The options were compared on paper.

| Option | Result |
|---|---|
| A set of names in the memory of each recovering replica, repeated by the command | Simplest. But the next reboot waits for the same dead machine again, and a member that only follows never learns of it. |
| A log entry | There is no leader to commit it. |
| A stored list of members, with the term of the decision | Needs a new log format, and a rule for when a returned member leaves the list on disks that may be old. |
| A reserved value in the random bits of a disk epoch | One in 65,536 epochs of the previous release has any given value. |
| **The highest bit of the member's disk epoch; a flag on a damaged member that runs** | Chosen. No format change, and the epochs already spread, persist, and exclude a superseded disk. |

A given-up epoch sorts between the disk's own and any later recovery. So the named disk is refused even if its mark proves it, and it can
return only by a recovery, whose epoch ends the exemption.

**Why a later reboot may skip that member.** A recovery ends only when three other members have stored its epoch, or all that run if
two are given up. With at most two old disks, one report shows it. If none does, the member has acknowledged nothing since it was given up.

A running member cannot use the bit: its own recovery raises the epoch at once. Its flag ends with its damage, or at new damage.

## What is given up

- Up to two members may be damaged or given up. Beyond that each one must be named, since continuing would give up an unnamed one's writes.
  One intact disk must remain, so five old disks have no override.
- The first plan ignored the logs of named members. With three corrupt logs, all three must be named, and one of them may be the longest.
  A named member that runs therefore still reports. One with an intact log is left alone, so the checks for conflicting histories need no exception.
- A named member without a store discards its detached log at once. Keeping it would leave the group without a third voter in some cases.
  The command refuses while that member receives a checkpoint. The log's files are copied first, because they may have the last copy of
  acknowledged entries. So are those of a detached log whose end a checkpoint has given up. The first version copied them after that
  checkpoint had released their segments. Hard links would not do, because segments are overwritten in place.
- Four disks that end before their marks, and a fifth without a mark, can be given up. That looked like an override of a proven loss. But
  a mark counts the frames of its own disk, so the four are the same whether the fifth is the latest disk or old, and erasing them would give
  the same command. The peers decide (`TestPeersJudgeUnmarkedDiskBesideFourGivenUpOldOnes`).
- The group is unconfirmed afterwards, as after a reboot. Its peers' comparison decides whether it serves, and no consent reaches that layer.

## A named disk that returns

Conflicts between committed entries were detected already. A dead leader's last entries may be acknowledged although no disk stored
their commit, and Raft would overwrite them. The group skips at least 4,096 terms, so its log shows where the histories part: a log that
ends just before a gap, with an entry that the group lacks, is longer than the one that won. Such a disk stays out until it is erased.
A stored term of the last recovery was the alternative; it would also exclude an unnamed member with a deposed leader's entries.
Under load, a dead leader's disk usually stays out. That costs one erasure of a disk that the operator has already given up.

A disk that returns between the decision and the first election passes that check, because no entry follows the gap yet. A follower
therefore also refuses an append that would replace its entries across a gap. It refuses such a snapshot too, by the terms in the snapshot's
history chain (`TestGivenUpDiskThatReturnsBeforeElectionRefusesSnapshot`).
The first version applied that check to appends that Raft would reject. An independent tester (a model) found that it excluded an unnamed,
deposed leader whose entries reached the index of the gap. 5,000 random disk histories had missed it, because none deposed a leader first;
with that step, seed 11 failed (`TestUnnamedMemberWithDeposedLeadersEntriesRejoins`).

`trust-disk` added 4,096 at each member and each repeat, and the election's backoff counted those terms as failed rounds. The term
is now a multiple of 4,096, is reused until an entry follows it, and does not count toward the backoff.

## A return beside a full disk

The [exhaustive model](shutdown-receipt.md#wrong-guesses) showed that two returning members counted each other among the three that store an epoch.
Two old disks and a full one then had both as given up, and continued without their writes.

| Option | Result |
|---|---|
| The replica notes who is given up when its recovery begins | Its disk is old or empty, so it does not know. |
| Never count a returning member | Three or four replacements would wait for each other. |
| Do not count one while any member has yet to store the epoch | Not enough. After 40 ticks the full member saves the epoch beside its mark and counts, but a reboot loses that. This needs only one returning member. |
| **That, and only logs count for a returning member** | Chosen. Each report names the members that its sender has seen return. |

The first three were judged on paper. A full member saves the given-up epoch beside its mark instead of the new one, so that its next process sees the return again.
The cost: with two members given up and a third one full, the group waits for space, where their return used to make it serve.
`TestReturnOfGivenUpMembersBesideFullDiskIsNotForgotten` fails without the fix.

At first a member knew of a return only in memory, or from a given-up epoch in its log. If the full member never logged the decision and all rebooted
during the return, nobody knew. Log format 5 therefore stores the superseded epoch (`TestReturnAfterUnstoredDecisionIsNotForgotten`). It must also end:

| It ends | Result |
|---|---|
| At the member's next epoch, as it did in memory | That is the reboot itself. |
| Never | Each later recovery of that member waits for every full disk (`TestFinishedReturnNeedsNoLogOfFullDisk`). |
| When the leader does not have it | The leader may never have known the decision. |
| **When a trailer says that the member's recovery with that epoch has got a target** | Chosen. The member sets its bit and the leader relays it, for one byte per message. |

**The wait cannot end (`unstored-epoch`).** Let A and B return, F be full, and C and D be the others. Suppose that the group acknowledges a write while F's log lacks the return. All reboot, C and D onto copies from between the command
and the return, which the fault model allows, and A and B stay down. C, D and F then have exactly the disks of a group that has given up A and B, and that group must serve without them, and so without the write.
Only a third log with the return prevents that, and F has the only other one.

## Repeats

The first version refused a repeat once a named replacement had caught up, because it then ran with an intact log. A process now
remembers which members it has listed as lost. After all members have restarted, the repeat is refused again, and changes nothing.

## Tests

`recoverquorum_test.go` in the simulator's packages `recovery` and `rollback`, and in `e2e`. `TestRandomDiskHistories` gives up one to four
members at random. Each of the two checks of a returning disk, and the check that a member is silent, fails a test when it is removed.
