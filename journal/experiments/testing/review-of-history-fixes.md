# Review of the history fixes

An independent tester (a model) had about 25 minutes for the fixes of N118, N119, N120, N124 and N126, and the argument for N132. It changed no product code.
The build was fe240142, and the previous release 67b5aa4f. All runs used real processes on three cores of a heavily loaded machine. The scripts are in `e2e/cases/replication`.

## Finds

### 1. Before `finalize-upgrade`, a repair never ended (fixed by e59fe375)

`leaderless_repair_never_ends.py`. It showed in 2 of 2 runs. The control, which finalizes, and 67b5aa4f each served within 4 s in one run, and so did be19bd42, which has the fix.

- **Trigger.** At cluster version 1, three members lose their store and keep their logs. The other two have one bad block each, with different rows.
- **Result.** The group answered 503 for the whole wait of 60 s, and `status` advised a restore. `finalize-upgrade` ended the outage.
- **Promise.** Bad blocks and unusable stores on any number of replicas are repaired (the fault model, Disks).
- **Cause.** a1f6d466 made a repair at version 1 require a leader. The election needed a third voter, that voter a checkpoint, and the checkpoint the repair.

### 2. A reported rollback can still clear by itself

`mutual_rollback_clears_itself.py`. The order nodes reboot onto an old copy, the cluster reports `rolled_back`, and the payment nodes follow. The report ends, and an acknowledged key commits again.

| The copy | Runs | Cause |
|---|---|---|
| It is from a history that an earlier return to a copy abandoned | 2 of 2 | Each side accuses the other, so `Reconciliation.IsBehind` is false and nothing is stored. |
| Any copy, before `finalize-upgrade` | 2 of 2, one with the original case of N124 | `ProposeMissingPoint` needs version 2. |
| An earlier copy of the current history, at version 2 (control) | 0 of 1 | |

Both follow from the design, and [its entry](../../bugs/recovery/proven-rollback-cleared-itself.md) lists the second as a limit. But at fe240142 the fault model says "Once reported, no later reboot hides that",
and `disk-verification.md` that the problem stays, both without a condition. The first case is symmetric, so probably only those sentences can change.

## What held

| Run | Result |
|---|---|
| A random build at each start, 300 checkouts/s: rollbacks, returns to the latest disks, and `recover-quorum` | 11 rounds, 11,970 answers checked against a model, clean audit |
| The same on this build alone | 11 rounds, 11,261 answers, clean audit |
| The same, mixed for three rounds and then finalized | 11 rounds, 31,465 answers, clean audit |
| A random build at each start for six rounds, then `finalize-upgrade`: kills, pauses, partitions, reboots, replaced disks and damaged stores | 26 rounds, 35,906 answers, clean audit. No log had a rollback or a divergence. |
| Resizes and cancellations, with faults at the cutovers | 27,548 checked steps, no violation |
| One database on abandoned disks, four restarts during the mismatch, then its latest disks | 8 of 8 returns served, and replayed every key. No false missing point stayed. |
| The cases of N119 (both), N120, N126 and N118's skipped deposit, at version 1 | One pass each. Those of N119 also pass on be19bd42. |
| N118's skipped deposit, with only the first or only the second leader on this build | One pass each |

Two runs that damaged all five stores did not become healthy within 70 s.

- On this build, all five replicas were blocked at different indexes in the table of customers' holds. That is N154, which the build did not fix yet.
- In a mixed cluster, a follower on 67b5aa4f applied about one entry per second and fell further behind, presumably while it fetched later rows one at a time. With only one damaged follower, both builds caught up within 8 s.

N118's price case passed at version 1 on its fourth set-up. The first three ended in `rolled_back`, after the script had put three order nodes on old disks.
The argument for N132 is sound: both runs end with the same bytes on every disk and in every run directory.

## The changed tests

These verdicts are from reading the differences.

| Test | Verdict |
|---|---|
| `TestHistoryEntriesConfirmNoRead` | As strict. A leader's history entry now precedes every read, and the fence still covers the same branch. |
| The two expected failures of `sim/recovery` | Stricter: they allow no failure. Their seeds no longer replay the original faults, so the new tests in `replication` are the evidence. Their names still describe the waits. |
| `TestReturnAfterUnstoredDecisionIsNotForgotten` | The assertions are unchanged. `ListMembers` does draw a new order at each call, so the old test was wrong. |
| `TestProvenLossEndsOnlyWithLastEvidenceOfLostWrites` | It asserted N124. It now requires the refusal in both orders, and keeps its last assertions. |
| The golden files | As strict. Only recorded logs of the unreleased version 2 were replaced. |
| `memberFixture` | It now activates version 2, so its users no longer run at version 1. The only gated paths are new ones. |
| The tests of `CheckLeader`, replaced by e59fe375 | They asserted the cause of find 1. The new test covers `CheckMember`, but not its calls in package `node`. |

## Untried leads

- Since e59fe375, a pulled snapshot needs no leader at its source, in any version. A blocked member whose log ends before two histories part could take one from an abandoned disk that has heard only from that member.
- That commit compares trailers, which a1f6d466 had rejected because a disk can be swapped between a trailer and a stream. `isCompared` is never reset.
- At version 1, a request for a checkpoint does not name the detached log's end. N120 may remain if that log's stored commit index precedes the old copy.
- An upgraded follower between two leaders of 67b5aa4f with one term lacks the rejection that it had before the upgrade.
- A resize of a restored cluster: a transient `MissingRestore` would now be stored for good.
