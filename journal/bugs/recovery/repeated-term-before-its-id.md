# A repeated term hid missing entries

**Found by** `TestRandomDiskHistories`, with seed 830001974, in one of 100,000 new seeds. It was not shown on real processes.

**Symptom.** Three members rebooted onto old disks, and elected a lagging member in a term that their latest disks had used. It committed nothing.
The latest disks returned, and the two lagging members then followed them without four committed entries. Their rows differed for good, and nothing reported it.

**Cause.** A leader changes the history ID only after its first entry has committed. One log had that first entry at index 61. The other had its own at 57,
and four fences, which repeat the ID. So both had term 7, index 61 and the earlier ID, and Raft's check of the previous entry passed.

**Fix.** A position is *unproven* if its term has only its first entry and fences up to there. A follower rejects a later leader's append that follows such a position.
The leader then resends that term, and the follower compares the entries. It replaces uncommitted ones of another term, and stays out if one has the same position and other data.
No member forwards entries after such a position. No message has changed.

**Cost.** One round trip, for a follower whose previous leader failed before that follower had its ID.

| Rejected | Why |
|---|---|
| Fences wait for the term's first commit | The fences can also be in the other history, with an uncommitted tail in this one. |
| Fences change the ID | The leader's own change names the ID that it has applied, so replicas of the earlier binary would find a divergence. |
| Changing the append's term, so that Raft rejects it | The changed term could match an entry that Raft has not yet emitted. |

**Earlier versions.** An independent reviewer (a model) broke the last two in the simulator.

| Version | Fault |
|---|---|
| No check in the term that the follower had stored at its start | It left the bug for a restart just after the vote. The reason was that Raft answers a rejection at or below an acknowledged index with the same append, without end. The leader now forgets such an acknowledgement. |
| Only a leader's appends were checked | Entries that a follower forwards to a pre-candidate bypassed the check. |
| A position was unproven if the follower knew no commit of its term | Two latest disks can know that commit and lack the ID. The old disks' longer log then won, and they followed it. |

**Limits.** A leader of the earlier binary does not forget the acknowledgement. If a follower restarts just after acknowledging an unproven position, that leader repeats its append until its term ends.
The check is skipped for a leader of the repeated term itself, for entries that the earlier binary forwards, and if the term's start has left the log.
A hint below the leader's log costs an unneeded snapshot. All these are from reading the code, and no run has shown one.

**Tests.** `TestRepeatedTermDoesNotHideMissingEntries`, whose four cases fail without the fix, and `TestRejectionUndoesOnlyAcknowledgementsOfEarlierTerms`.

**Replaced.** A tester showed one of these limits on real processes, and [a leader's first entry now has its ID](repeated-term-first-entry.md).
