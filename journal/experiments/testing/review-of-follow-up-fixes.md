# Review of the follow-up fixes

An independent tester, a model, had 20 minutes at 8321f7f3, on four cores that a CI run shared. It found no lost write and no wrong answer.

## A patch waits 10 s at a paused leader again

Since 88e40116, `HandleStall` keeps a patch's first copy at a node that is both deposed and silent. If that copy had committed, the second one gets 412.
`PatchSKU` then waits for `BulkAttemptTimeout`, and returns `ErrOutcomeUnknown` anyway. The changelog says that it "no longer waits 10 s at a paused or unreachable node".

[`patch_waits_at_paused_leader.py`](../../../e2e/cases/core/patch_waits_at_paused_leader.py) counts such calls:

| Client | Fault | With routing | Without routing |
|---|---|---|---|
| 8321f7f3 | Pause | 8, 8, 11 | 6, 4, 4 |
| The parent of 88e40116 | Pause | 0, 0, 0 | 4, 2, 5 |
| 8321f7f3 | Kill | 0 | 0 |

Ending the first copy once its node is both deposed and silent should restore the earlier time. That was not tried.

## The three tests of e8d5c73a

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `TestZoneLossNearCapacityRaisesLaterP99AsExpected` | Yes, by its author's count of 5 in 10 seeds before the change, which was not repeated. Here two of four exceed 1 s. | No. Three of four seeds may now wait 2 s, where the longest waits 1.08 s. It also fails after one in 16 shifts of timing. |
| `TestBundlesOfConcurrentCustomersExpireLateAsExpected` | Not shown; see below. | No for one seed (60, was 30). Yes for the sum of three (60, was 90), which is now 53. |
| `TestExpiriesOfBundlesStarveDeclinesAsExpected` | Yes. It required a bug in every seed. | Yes. Neither version bounds the bug, and both notice a full fix. |

Late expiries of the second test, in the same 281 new seeds:

| Commit | Mean | Maximum | Seeds over 30 |
|---|---|---|---|
| 0fcbc3bd | 3.05 | 30 | 0 |
| 8321f7f3 | 3.62 | 40 | 6 |

The means do not differ (permutation test, p = 0.26). The tail probably does (Fisher's test, p = 0.03), so the old limit may have caught a small regression. Its cause was not found.
[Fresh seeds](late-expiries-by-commit.md) did not repeat that difference.

Three planted changes decided nothing. With `leaderTimeoutTicks` at 17, the first test passes in its new form, and in its old form at 0fcbc3bd.
With `expiryInterval` at 150 ms or `minCreditDelay` at 300 ms, the second meets both its old and its new limits.

## Cases that pass

Each ran once.

- `core/planned_leader_change_fails_patches.py` at 2, 30 and 100 ms, without a 503 in 3,609 patches, and with `--go-client`.
- `core/patches_under_faults.py`, with stops only and with all faults. Stops left six patches with a stale `ETag` unknown, all without routing, which fits `idle-gateway-after-stop`.
- `clients/reads_wait_behind_balancer.py`, with at most 3.07 s.
- `operator/full_disks_beside_replaced_machine.py`. The old machine leads in its step "beside the old machine", but the new one had never joined.
- `operator/consumer_skips_reserved_page_after_restore.py`, `replication/drill_disks_outrank_running_cluster.py` and `replication/repeated_resize_clears_rollback.py`.
- `storage/repair_during_replay_deadlocks_group.py`, `storage/replay_opens_connections_per_change.py` and `storage/leader_change_repeats_snapshot.py`.
- The round `kill` of `storage/deferred_changes_under_faults.py`. The set-up of `live` failed because a file had vanished before its damage, so `frozen` did not run.

## Leads without a run

- `handoverTicks` is reset only when a transfer starts. An abandoned wait shortens the next one.
- A drill that runs after the real cluster has stopped still has the later service time.
- One failed fetch makes a follower defer all lost rows for 2 s, including those that a peer can read.
- A rolling upgrade from 67b5aa4f was not run.
