# A repeated term hid missing entries

**Found by** `TestRandomDiskHistories`, with seed 830001974, in one of 100,000 new seeds. It was not shown on real processes.

**Symptom.** Three members rebooted onto old disks, and elected a lagging member in a term that their latest disks had used. It committed nothing.
The latest disks returned, and the two lagging members then followed them without four committed entries. Their rows differed for good, and nothing reported it.

**Cause.** A leader changes the history ID only after its first entry has committed. One log had that first entry at index 61. The other had its own at 57,
and four fences, which repeat the ID. So both had term 7, index 61 and the earlier ID, and Raft's check of the previous entry passed.

**Fix.** A follower rejects a later leader's append that follows an entry of a term in which it knows no commit. The leader then resends from the follower's commit index,
and the follower compares those entries. It replaces those of another term, and stays out if one has the same position and other data. No message has changed.

**Cost.** One round trip, for a follower whose previous leader failed before that follower learned of its first commit.

| Rejected | Why |
|---|---|
| Fences wait for the term's first commit | The fences can also be in the other history, with an uncommitted tail in this one. |
| Fences change the ID | The leader's own change names the ID that it has applied, so replicas of the earlier binary would find a divergence. |
| Changing the append's term, so that Raft rejects it | The changed term could match an entry that Raft has not yet emitted. |

**First version.** Raft answers a rejection at or below an acknowledged index with the same append, without end, and a follower forgets its acknowledgements at a restart.
So it skipped the check in the term that it had stored at its start, which left the bug for a restart just after its vote. Now the leader forgets such an acknowledgement too.
A leader of the earlier binary does not, and repeats its append until the others have committed that entry.

**Second path.** The entries that a follower forwards to a pre-candidate bypassed the check, as an independent reviewer (a model) showed. Such a member now gets none, so a longer log wins that election.

**Tests.** `TestRepeatedTermDoesNotHideMissingEntries` and `TestRejectionUndoesOnlyAcknowledgementsOfEarlierTerms` fail without any one part of the fix.
