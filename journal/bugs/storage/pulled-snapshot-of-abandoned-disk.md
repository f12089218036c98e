# A member can pull the snapshot of a given-up history (the rest of N119)

**Found by** an [independent tester](../../experiments/testing/review-of-storage-fixes.md) (a model).

**Symptom.** The leader's snapshot failed on a bad block, and a member with an empty disk pulled one from a given-up disk that had just started. It then stayed out as `diverged_history`.
That happened in 4 of 123 replacements, and in 1 of 43 on 67b5aa4f. No answer was wrong.

**Cause.** An empty log is a prefix of both histories, so `CheckMember` passes on both sides until the source hears from another member.

| Option | Result |
|---|---|
| Both sides need a leader | Built, with 0 of 116. It [hung a group without a leader](state-from-another-history.md), which is worse. |
| A source without a leader must have compared with a quorum | By reading: it has the others' trailers a round trip before their verdicts, so the race only narrows. |
| A receiver with a leader requires that leader's ID in the snapshot | By reading: exact, but a checkpoint can precede the leadership, and a damaged leader hands over often. Not built. |
| The request says whether the receiver has a leader | By reading: a given-up disk has no leader, but neither has a sound one during an election. |
| **The request names the leader's committed history ID** | Chosen. |

**Fix.** After a leader's failed snapshot, the receiver opens a new kind of stream with the history ID from that leader's last message. A source answers only if it has applied that leadership.
Its checkpoint may be older, and it need not have a leader now.

**Test.** `TestLaggingFollowerPullsNoAbandonedSnapshot` was an expected failure.

**Cost.** Eight bytes in a new stream kind, from cluster version 2.

**Limits.** Before that version, nothing changes. A leader that has committed nothing in its own term names an ID that the given-up disk can share. Refusing then could hang a group whose leader needs that member for a quorum.
