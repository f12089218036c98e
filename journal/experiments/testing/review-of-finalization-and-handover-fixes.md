# Review of the fixes of finalization and handover

An independent tester, a model, ran e59a18d5 as separate processes on six cores of a busy machine. The database lost no write and gave no wrong answer. The scripts are in `e2e/cases`.

## Finds

| Find | Cause | Script and runs |
|---|---|---|
| **Regression of 7a891023.** The example consumer reserves a refund of 40 but cannot send it, and a restore loses it. With a new cursor file, a refund of 100 then pays 60. | The former ledger's record limits the refund, but is not sent again. | `clients/capture_new_cursor_omits_unsent_refund.py`: 2 of 2; control and parent 0 of 1 each |
| All ten nodes reload a chain whose second intermediate is wrong or missing. None then accepts a new client. 67b5aa4f accepts the wrong one too. | 23ddeea5 checks only the leaf's signature. | `clients/reload_accepts_broken_upper_chain.py`: 2 of 2 for each chain; control 0 of 1 |
| After `stop-writes`, the rolling upgrade from 67b5aa4f halts at its first node, with "no reachable leader". | 5b8b08bb changes the node's check, which the previous release still fails. | `operator/upgrade_while_writes_are_stopped.py`: 2 of 2; control 0 of 1 |

Two remainders that the fixes' entries name showed too. `capture_pays_refund_of_drill.py` still fails, now by paying 0 of 10. With 100 ms per peer message, 3 of 174 patches got 503, all in one stop of 2.6 s.

## What held

| Change | Test |
|---|---|
| 73ecd3ce | `finalize-upgrade` passed directly after the loop. It named a starting gateway, spare and member of 67b5aa4f, refused beside a dead member, and passed beside a dead and a paused spare (`operator/finalization_beside_other_roles.py`). Beside a paused submitter, it refused in 20 of 20 attempts, and in 40 of 40 with `--late-start`. |
| 95d15ed9 | With 60 ms per peer message, ten stops failed none of 446 patches. Five of them were beside a paused follower. `patches_under_faults.py`, `planned_leader_change_fails_patches.py` and `stop_during_import_without_payment.py` passed once each. |
| 5b8b08bb | `--can-stop` refused a third stop beside a dead member and a dead, paused or stalled one. Reads worked after each of the ten stops that it allowed (`operator/can_stop_while_writes_are_stopped.py`). The original case passes. |
| 17147b8c | All 100 healthy batches committed beside 15,000 items/s for a failed set, and beside 30,000. |
| 23ddeea5 | All ten nodes refuse a leaf beside the former intermediate. |

## The replaced tests

Each planted bug fails a test.

| Planted bug | Failing tests |
|---|---|
| No `pool-low-conn` | `TestUnfinishedHandshakeBlocksNoRequestOfAnotherThread`, after 120 s |
| The first hop passes 423 on | `TestRefusalInOutageIsNotResent` |
| The second hop refuses with 503 | That test, and `TestWaitingRequestsAreLimitedInOutageButNotInStall` |
| A stall counts as an outage, or an outage starts at 9 s | `TestWaitingRequestsAreLimitedInOutageButNotInStall` |
| Bulk work never pauses, or always | `TestBulkWorkPausesOnlyWhileShoppersAreSlow`, `TestFullFeedPagesKeepPausingAfterAndAmongShortOnes` |
| Only feed pages never pause, always pause, or count as reads | `TestFullFeedPagesKeepPausingAfterAndAmongShortOnes` |

`TestBulkWorkPausesOnlyWhileShoppersAreSlow` no longer covers the feed by itself, but the new feed test does.
The removed handshake test was an expected failure.

## Not tested

- The latency of checkouts during a transfer, which the machine's load would have hidden.
- A dead or paused gateway of the previous release during a finalization.
- `recover-quorum` after `stop-writes` with several order sets.
- The share of the batches' bound with more than two order groups.
