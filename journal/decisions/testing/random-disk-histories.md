# What random disk histories found

The simulator's random faults never had two histories. `TestRandomDiskHistories` does; before the rules for old disks, 86 of its first
150 seeds failed, 9 of them with a wrong answer. It then found these faults, mostly in the new rules. The author of the fixes (a model) ran it.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Old disks served stale stock | A member had stored a later confirmation from a heartbeat, without that term's entries | Terms beyond the replica's own are not merged | `TestConfirmationOfLaterTermDoesNotCoverOldDisks` |
| A consistent copy waited for `trust-disk` | The later mark released segments that the copy's stores needed | Only a log that reaches the mark obeys it | `TestLaterMarkReleasesNoSegmentOfOldCopy` |
| A snapshot overwrote the latest disks | A leader changes the history ID only some entries into its term, and the log with the terms was compacted | The chain has terms too | `TestDiskWithOneLostEntryIsNotOverwrittenBySnapshot` |
| `trust-disk` on the order nodes accepted abandoned payment disks | A higher count looked like the order group's own loss | The order group logs its participants' leaderships | `TestTrustDiskAcceptsNoOtherHistoryOfParticipant` |
| With the latest disks back, `status` advised `trust-disk` or their erasure | Old disks had elected a lagging member, whose uncommitted entries gave the floor | A log without a committed entry gives no floor, and `status` names it | `TestUncommittedLeadershipOfOldDisksGivesNoFloor` |
| A latest disk lost its last entry | No disk had stored its commit before the power failure | An unconfirmed group overwrites no entry that its first or last recovery missed | `TestUnconfirmedLeaderOverwritesNoEntryThatItsRecoveryMissed` |
| A group waited for a member without the record of a rollback | Any such member blocked the recovery | It blocks only if its log differs | Seed 2964 at that time |

Cost: about 30 bytes per election in each checkpoint, and one log entry when a stream opens after a participant's election.

Later, 10,000 new seeds had two failures. One was [a divergence](../../bugs/recovery/repeated-term-before-its-id.md). In seed 930002764, the run gave up a third member of one set
within 2 s, while the first still awaited its second snapshot. The group rightly waited with `empty_disks`, and the run ignored that advice. It now names all three, and keeps every check.
