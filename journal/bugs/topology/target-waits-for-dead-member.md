# One faulty member held up a resize (N158)

**Found by** an independent tester (a model). One full disk kept its set from deleting retired groups. One node that died before the first election of a new group got the resize cancelled.

**The full disk.** That member [loses its turn to restart](definitions-of-voting.md) after 15 s (`TestMemberThatDoesNotRestartLosesItsTurn`).

**The dead member.** A created group starts with a recovery round, which needed all five reports.

| Option | Result |
|---|---|
| Accept four reports if none has seen a leader | Rejected on paper. A quorum of the absent member and two others can have committed. If those two are back on copies from the creation, which the fault model tolerates, the group starts a second history. |
| The same, only while the group is `importing` | Rejected on paper. Those copies have that topology too, and the source can have committed the cutover on the first history. |
| Accept four reports if none knows a disk epoch of the fifth | Safe, since three others store that epoch before a member votes. But it fails once the fifth has sent one request, and leaves [old copies](empty-disks-created-target.md#old-copies-of-the-spares-disks) open. Not built. |
| **A permit of the source** | Chosen |

A source logs each target before it exports a page to it. The owner of the target's first slot permits the first election while its log lacks that command, after a confirmed read and for the round's nonce.
No cutover is possible without a page from that owner, so a permitted group has no write to lose, whatever the absent disk has. The round then needs four reports, of which none has seen a leader.
The driver was the first candidate, but the target of a later step has none yet, and would have had no leader until then.

**What remains.**

- With two dead members the step still waits, and is cancelled after its timeout. A member's disk epoch would be on only two others, so its earlier disk and the two absent ones could later form a quorum that knows nothing of the group's history.
  That would stop a serving group as `rolled_back`, whereas a cancellation loses nothing. `TestTargetWaitsForTwoMembersThatDiedBeforeItsFirstElectionAsExpected` shows the wait.
- If the absent member has committed a leader's empty entries with two disks that are now old, and the other two had missed that, it returns as `diverged_history`.

**Tests.** `TestTargetStartsWithoutMemberThatDiedBeforeItsFirstElection`, `TestResizeUsesPermitsOnlyAfterUpgrade`, and `TestRandomFaultsWithResizesAfterUpgrade`. The random resizes had run only in cluster version 1.

**Cost.** Two message types, one action and a list in the source's checkpoint, all from cluster version 2 on. The first election needs a leader of the source, and the first page comes one resend of 120 ms later.

**A new limit,** found by an independent tester (a model; `absent_founder_cannot_vote.py`). The member that was down has no trace of the group, like an erased disk, so it cannot complete a quorum before it has caught up.
That needs two further failures, where the former wait needed one, so the fix stays. No remedy was tried (`TestMemberThatMissedFirstElectionCannotVoteAsExpected`).
