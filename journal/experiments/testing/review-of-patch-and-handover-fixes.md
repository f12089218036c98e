# Review of the fixes of patches, handovers and probes

An independent tester, a model, ran 20cb3d3d on real processes, on four cores that other tests shared. No data was lost, and no patch applied twice or had a wrong result.
The scripts are in [e2e/cases/core](../../../e2e/cases/core/README.md). *The parent* is the server before ba1559fa.

## Finds

**A planned stop makes `PatchSKU` return `ErrOutcomeUnknown`.** After 100 ms, `HandleStall` ends an attempt at a leader that has been replaced. That node is still forwarding the patch to its successor, so the retry gets 412.
`planned_leader_change_fails_patches.py --go-client` showed it in 8 of 10 stops, with 2 to 30 ms between zones, and in 1 of 2 on the parent. Clients with `DisableRouting` had none in those 10 stops, nor did the control.
A client that was changed to send a second copy there, as at a silent node, had none in 3 stops, alternating with 3 that failed.

**The transfer back to a restarted node fails patches with 503.** Only a draining leader waits longer than 200 ms. Without `--go-client`, the same script had 18 and 23 such answers in three restarts each with 30 ms between zones, 7 with 10 ms, and none with 2 ms.
The control had none. The 12 stops had none either, against 13 answers in three stops on the parent, so ba1559fa works.

**A decline is stored for a client whose close has reached the node's socket.** The answer to a `PING` has no age. After a pause of under 5 s it is read first, and the write races with the reads that show the departure. `checkProbe` does not ask whether the peer has closed.
It needs two stalls in a row. `probe_answer_outlives_client.py` showed it in 4 of 17 runs, mostly on busy cores, and in 1 of 1 on the parent. With 60 KB behind the answer instead of 600 KB, 1 of 4 runs showed it, for closes only. Without an answer, 0 of 3 did.

## What held

| Script | Result |
|---|---|
| `patches_under_faults.py` | Over 70,000 calls across pauses, stops and kills, with and without routing and HTTP/2. Each result matched the next read. |
| `stop_during_import_without_payment.py` | 4 of 4. The node exited after 1.2 to 3.3 s, no read failed, and each import stored every row without a rerun. |
| `probe_answer_behind_uploads.py` | A client that waits gets its answer behind 7 s of uploads. A reset, or a close before the answer, stores nothing. |
| `payment_outage_causes_decline.py`, `aborted_reservations_cause_decline.py` | 2 of 2 each |
| `parked_checkout_delays_expiry.py`, `hold_races_model_check.py` | 1 of 1 each |
| `sell_outs_model_check.py` with `--strict` | 5,266 histories in three runs, two with inherited prepares |
| `expiries_delay_bundles_across_groups.py` | 2 of 3. The failure, at a load average of about 100, had 474 of 22,486 holds over 1 s, one checkout of a hold that was declined after 859 ms, and no 503. It had no control at that load. |

## Changed tests

These were judged by reading.

- `TestOverloadKeepsGoodputInEachSecond` is weaker for two threads, whose p99 may now be 100 ms. That is a listed known issue.
- `TestSellOutWithSlowInventoryIsAnswered` checks the code of each answer, but no longer has a refusal by the payment group that arrives first.
- `TestReleaseFixturesWithoutLossPassVerification` now tolerates a passing problem in `status`, which is not its subject.
- `TestSlowParticipantIsNotSentItsBacklogAgain`, `TestTimeoutsLimitGatewayOnlyWithLateAnswers` and the tests in `sim/contention` are as strict or stricter than before the read points.
  `TestSlowerCoordinatorLeavesCartsWithoutOutcomeAsExpected` now requires every outcome, so its name is wrong.

## Not tried

- The new leader's grace period for retries (c005d45c), which needs idle cores.
- Bulk creations across a transfer back to a restarted node, and a stop of a whole zone.
- Several writers of one SKU, and patches through HAProxy or over TLS.
- Whether U61's longer timeout lets a client leave unseen for longer on a slow link. By the code, its answer can now precede its departure by up to 65 s.
