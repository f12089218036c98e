# Each change of leader restarted a snapshot (U44)

**Found by** a developer (a model) [on forty machines](../../experiments/performance/forty-machines.md). Two restarts of a transfer of 1.7 GB cost 64 of a replacement's 118 s.

**Cause.** Raft ignores a deposed leader's snapshot, so [a snapshot of a higher term ended the current one](concurrent-snapshots.md), although its sender usually keeps running.

**Fix.** A push that has received 16 MiB in the last 2 s keeps its slot, and the new leader's attempts are refused. At its end the receiver passes it to Raft as the current leader's, as it does with a pulled one.
That needs proof that both share a history: the sender's last message must name the leader's committed ID, from the leader's own term. Without it, the snapshot keeps its term and another follows.

On ten processes, a leader was paused 50 MiB into a transfer of 278 MiB until another was elected. The transfer ended after 2.9 s, two attempts of the new leader were refused, and none followed (one run).

**The first fix was incomplete.** That run was no proof. An independent tester (a model) got a second snapshot in 7 of 7 rounds, with an erased receiver under load.
Followers exchange no messages, so the receiver still had the sender's committed point from before the election, as a debug build confirmed.
A deposed sender now sends it a report in every tick, once it has committed an entry of a later term. With the tester's script, 4 of 4 receivers then installed one snapshot.

| Option | Why not |
|---|---|
| Keep the received files, and let the next sender skip them | Replicas have different files, so it helps only with the same sender. It needs a new stream, and a limit on how long the files stay. By reading. |
| Always let the first transfer finish | A slow sender [would keep the leader's out](slow-pull-excluded-leader-snapshot.md). The minimum rate that was rejected there is harmless here, because below it nothing changes. |

**Tests.** `TestNewLeaderReplacesPushOnlyIfThatIsSlow`, `TestSnapshotOfDeposedLeaderCountsForLeaderThatItFollows` and `TestDeposedLeaderReportsCommitToReceiverOfItsSnapshot`.

**Cost.** If the old leader has died, the new one's transfer starts up to 2 s later. No change of protocol.

**Remaining.** A transfer still starts again if its sender fails or stalls for 5 s, or if the leader changes while it is slower than 8 MiB/s.
The new leader tries once a second. An attempt between the transfer's end and its acknowledgment sends a redundant snapshot, for which the receiver does not wait (1 of those 4 rounds).
