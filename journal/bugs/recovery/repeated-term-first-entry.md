# N118, N162: two leaders of one term passed the log-matching check

**Found by** an independent tester (a model), on real processes. Reading had suggested it (U1).

**Symptom.** Three members rebooted onto copies from before an election that had committed nothing, so its term got a second leader. The first leader's disk returned,
kept its own entry in place of a committed one, and later led. It sold at a replaced price or missed a deposit, while `status` and `audit` passed.

**Cause.** A leader changed the history ID only after its first entry had committed. Until then, two leaders of a term wrote equal entries, at different indexes.
[The earlier fix](repeated-term-before-its-id.md) made a follower reject an append after such an entry. It had exceptions for a leader of the same term, a compacted start of the term, and forwarding by an earlier build.
Its rejections also kept a restarted follower from ever catching up from a leader of 7cddca29 (N162, U27).

**Fix.** The Host fills Raft's empty first entry with the history command, before it stores or sends that entry. Every entry of a term then follows an ID that only its leader has,
and the comparison of IDs in each append is exact. The leader's second entry is gone.

Two more ways around the comparison were found by reading:

- Raft could hold a previous leader's entries that the Host had not seen yet. The Host now takes them before the first append of another leader.
- Raft keeps a log that has a snapshot's term and index. [The check of snapshots](../storage/state-from-another-history.md) compares the ID too.

| Rejected | Why |
|---|---|
| A fourth version of the rejection | A leader of the same term cannot resend a compacted start. |
| Withholding the acknowledgement of earlier releases' entries | It could fill the catch-up window for good. |
| Removing the rejection, as the first version did because of N162 | A second tester (a model) repeated the term on 67b5aa4f and returned the first leader's disk on this build. It rejoined and later answered without an acknowledged deposit, in 4 of 4 runs, also after `finalize-upgrade`. 67b5aa4f kept it out. |
| A cluster version for the new entry | 67b5aa4f applies and compares this command at any index, so a mixed group has the protection too. |

The rejection remains for the entries of earlier releases. For N162, a follower accepts an append that it has rejected 256 times in a row: only a leader that keeps an earlier acknowledgement repeats it that often.

**Limit.** Entries that are already stored cannot be told apart. If both leaders of a repeated term ran an earlier release, the rejection's exceptions remain, and so would a leader that sends 256 probes before any rejection reaches it.
`TestSecondLeaderOfEarlierReleaseSkipsCommittedEntryAsExpected` shows the first of them. That leader's append has the same bytes whether or not the follower has its earlier entries, and no follower can make it resend a compacted start.

**Cost.** None in messages or formats. An election logs one entry fewer. A disk whose only difference is the uncommitted first entry of a repeated term now stays out until it is erased.

**Tests.** `TestLeadersOfOneTermDifferFromTheirFirstEntries` (same term, later term, compacted start, forwarded) fails on 67b5aa4f, and `TestFollowerComparesRepeatedTermOfEarlierRelease` without the rejection.
`TestFollowerAcceptsAppendAfterFirstEntryOfEarlierRelease` covers N162. It first required the first append to be accepted, which was the second tester's bug, and now repeats that append.

The changed timing exposed two tests that depended on a seed. `TestReturnAfterUnstoredDecisionIsNotForgotten` drew its members' order twice, and freed the full disk only by chance.
The faults of two expected failures moved, so their causes were fixed: [a lost target](lost-target-after-stall.md) and [detached logs without entries](detached-log-beyond-other-logs.md).
