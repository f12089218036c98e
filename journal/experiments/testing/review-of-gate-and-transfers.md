# Review of the witness gate, transfers and detached logs

An independent tester (a model) had about 20 minutes for 978d9e03, f46cb423 and 56f8cc63, and changed no product code. The verdicts are model-labelled.
The build was 56f8cc63. All runs used real processes on seven cores of a heavily loaded machine. The scripts are in `e2e/cases`.

## Finds

### 1. Before `finalize-upgrade`, an unconfirmed group withheld checkpoints (fixed by 3492363b)

`replication/unconfirmed_group_withholds_checkpoint.py` showed it in 4 of 4 runs. 67b5aa4f passed 3 runs, the parent commit and the finalized control one each, and 3492363b both variants.

- **Trigger.** After a power failure, two members lack their stores, and their first transfers fail. A third member dies before the other database has confirmed the group.
- **Result.** The group answered 503. `recover-quorum` refused, and an empty disk for the dead member did not help. `finalize-upgrade` ended the outage.
- **Cause.** At version 1 the source presumed the longest detached log, and so sent no checkpoint before the confirmation, which needed those members' votes.
- **Wrong guess.** Lost stores alone do not show it, because the first checkpoint arrives before the election.

### 2. A zone's planned stop still fails a few writes without a key (N166)

`operator/unkeyed_writes_model_check.py --require-success`, with signals 0 to 40 ms apart. Patches with the current `ETag` and creations of only new rows got 503 in 6 of 6 runs, one of them on 3492363b:
2 to 10 writes in 41 to 52 stops. One run of 67b5aa4f had 12 in 45 stops, and the control none.

In the three stops whose logs were read, the order and payment groups moved one after the other, at least one of them through the zone's other member. The inventory leader's writes waited for them beyond `MaxHandoverDelay`, and its transfer abandoned them.
Another burst of six failures came only 65 ms after the signal, and is unexplained.

## What held

| Run | Result |
|---|---|
| `core/unwitnessed_writes_model_check.py`: a hold, a release, an adjustment and 96,000 requests for cancellation during a payment outage, with two failovers | No read showed a write. Earlier holds stayed readable, and in the control so did their list. One run each, without a rollback. |
| `operator/unkeyed_writes_model_check.py`, 11 runs with 525 stops, one run with crashes | None of about 160,000 answered writes applied twice or was misreported. |
| N162's case, with 14 restarts beside a leader of 7cddca29 | The follower caught up. |

The change of `TestFollowerAcceptsAppendAfterFirstEntryOfEarlierRelease` is justified. Its first form required a follower to accept an unproven append at once, which was the bug.
It still requires the catch-up from a leader that ignores rejections, and `TestFollowerComparesRepeatedTermOfEarlierRelease` covers the others. It permits 1,000 repetitions where the code needs 257, and does not require the first rejection.

## Untried leads

- At version 1, a proven loss in one group withholds the checkpoints of every group in its set.
- The gate's overflow during a resize, or while a slow witness advances.
- A slow link on which a leader sends 256 probes before a rejection arrives.
