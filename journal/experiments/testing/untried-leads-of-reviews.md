# The untried leads of two reviews

An independent tester (a model) tried the leads of the reviews of the [history](review-of-history-fixes.md) and [topology](review-of-topology-fixes.md) fixes, at 0ae21600 and on real processes.
It changed no product code. The previous release is 67b5aa4f. The scripts are in `e2e/cases/replication` and `e2e/cases/operator`. The causes and verdicts are model-labelled, from reading.

## Finds

### 1. An upgraded follower skips a committed entry (a regression)

`upgraded_follower_skips_entry.py`. A term gets two leaders of 67b5aa4f, as in N118, and another election follows. The first leader's disk then returns on this build.
It rejoins, `status` passes, and as a leader it answers with a balance that lacks an acknowledged deposit.

| The returning node | The other nodes | Stale read |
|---|---|---|
| This build | 67b5aa4f | 2 of 2 |
| This build | This build, after `finalize-upgrade` | 2 of 2 |
| 67b5aa4f | 67b5aa4f | 0 of 2: it stays out with `diverged_history` |
| This build, without the fence (control) | Either | 0 of 2 |

The fix of N118 removed `rejectUnprovenAppend`, which made a later leader resend such a term. The fix's entry lists that as a limit, but the known issues do not.
One run also restarted the order nodes after the repeated term, and had no stale read. Presumably the skipped batch no longer mattered on the new stream.

### 2. N120 remains before `finalize-upgrade` (not a regression)

`unfinalized_checkpoint_erases_log.py`. A latest disk with corrupt manifests has an acknowledged order's entry, but not its commit index. Beside old disks, it takes their checkpoint and loses that entry.
No log file is saved. If the other two disks with the order are gone, the group stays `rolled_back`.

It showed in 3 of 3 runs, and in 2 of 2 on 67b5aa4f. It did not show after `finalize-upgrade` (2 runs), or in the control (1 run). An earlier timing, without `hold_decisions`, showed it in 1 of 5.
At version 1 the request does not name the log's end, and `CheckSnapshot` leaves a detached log's tail to the source.

## What held

| Lead | Result |
|---|---|
| A resize of a restored cluster (`resize_of_restored_cluster.py`) | Three runs, each with a growth and a shrink under kills and pauses, and a reboot after each. One cluster was restored by 47213b0. No violation, and no log had a rollback. Three more resizes passed in `operator_sequences.py`. A target inherits the backup's ID. |
| Find 2 at version 2: after two more reboots of the old disks, with the payment nodes down, or with an old and damaged store | Four runs, with scripts that were not kept. The log stayed, and the order was served. |
| A lagging disk beside an abandoned one (`lagging_disk_takes_abandoned_checkpoint.py`) | It takes the abandoned checkpoint, and then stays out with `diverged_history`: 2 of 2, and also on 67b5aa4f. No answer changed, but a second disk must be erased. The control rejoined. |
| A cancelled target that is stored as `retired` (`cancelled_target_is_stored_as_retired.py`) | Two runs. The feed, `dump`, `salvage` and a return to 67b5aa4f had the expected counts. |
| A resize directly after the spares' first start (`resize_directly_after_start_of_spares.py`) | Two runs finished. Neither checked whether a spare's first topology had its groups. |

## Not run

- A snapshot that is *pulled* from an abandoned disk. The case above uses a request for a checkpoint.
- A swap of a disk between a trailer and a stream. The window seems to be one tick of the receiver.
- A gateway or spare that discards its topology. The metadata leader must keep its quorum without hearing of the cutover from it.
- A second restore into a cluster that has restored an empty backup, with elections during it.
- Returns to older disks after a resize (N117, N122, N131), and the large cursor (N160).
