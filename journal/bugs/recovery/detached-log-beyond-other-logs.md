# A group waited for `trust-disk` although every committed entry was on a disk

**Found by** a developer of recovery (a model), with seeds 40064002 and 40082495 of 100,000 on 089fde3.

**Symptom.** Members that had lost their stores waited for a checkpoint, and the others for `trust-disk`. Both seeds ended in the same state:

| Seed | The detached log | The longest other log |
|---|---|---|
| 40064002 | Entries 7 to 9, commit index 8 | Ends at 6, commit index 5 |
| 40082495 | Entry 73, commit index 73 | Ends at 72, commit index 71 |

**Cause.** The other member had the entry that closes the gap, but not its commit, so it wrote no checkpoint. It [takes that commit from the detached log](floor-ignored-detached-log.md)
only if their history IDs agree, and compared them at the detached log's commit index, which its own log did not reach.

**Fix.** The checkpoint request also has the history ID as of the detached log's start. The member takes the commit if it has applied that ID, and the ID's leader
is the one of the detached log's first entry. One leader then wrote the entry at the gap in both logs.

**Wrong guesses.** The waits were first put down to damage beyond the fault model. Equal IDs alone would not do: a leader changes the ID only some entries into its term,
so two histories can have the same ID and term at different entries.

**Tests.** `TestDetachedLogBeyondAllOthersProvesCommitOfItsStart` and `TestMixedDamageOfMajorityRecovers`, which runs both seeds, fail without the fix.
`TestDetachedLogOfAnotherHistoryProvesNoCommit` fails without the comparison of the IDs.

**Cost.** One more field in a checkpoint request.

**Logs without entries.** Seed 1110020737 later waited too: two detached logs started after entry 52, a third disk was empty, and an intact member had acknowledged that entry without storing its commit.
The member ignored a request without a first entry's term, although the request also has the term and the ID of the committed start. It now compares those.
`TestDetachedLogWithoutEntriesProvesCommitOfItsStart` fails without that.

**Limit.** The group still waits if the other logs end before the detached log's commit index, and no other member has applied the ID of its first entry's leader.
