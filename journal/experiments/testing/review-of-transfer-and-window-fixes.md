# Review of the fixes of transfers, HTTP/2 windows and the replacement budget

An independent tester, a model, tested 6c5a6bad, 936b58e1, 7c54f2c6 and three replaced tests at a0302d3a, on four cores. It found no lost write and no wrong answer.

## A transfer of over 200 ms fails patches

A planned change of leader must fail no `PATCH`. [`leader_stops_on_slow_links.py`](../../../e2e/cases/operator/leader_stops_on_slow_links.py) stops and restarts the inventory leader, while relays delay every peer message.

| One-way delay | Build | Patches with 503, by run |
|--:|---|---|
| 40 ms | a0302d3a | 0 of 385 |
| 60 ms | a0302d3a | 8 of 434, 9 of 452 |
| 60 ms | ae1c93d5, which has 0669ca0f | 14 of 455 |
| 60 ms | a0302d3a, patched as below | 0 of 437 |
| 100 ms | a0302d3a | 18 of 199, 30 of 325 |
| 100 ms | ae1c93d5 | 24 of 360 |
| 100 ms | a0302d3a without 936b58e1 | 15 of 227 |
| 100 ms | a0302d3a, patched | 6 of 306, in one stop whose wait reached `MaxDrainDelay` |
| 100 ms | a0302d3a, `--control` | 0 of 132 |

**Cause.** `refusesWritersUntil` ends 200 ms after the last `TransferPending`, and none is posted once the transfer has started. The leader then accepts patches again, and answers 503 when it steps down.
At 60 ms, all 17 failures of a0302d3a were in transfers of 210 to 250 ms. The patched build posts the event at each tick of the Host while `LeadTransferee` is set.

The fault `delay_ms` does not suit this test: its delayed messages are in the sender's memory, so an exit can lose them.

Without a delay, 12 stops beside a paused follower failed none of 15,044 patches. Beside nodes of 67b5aa4f, with 15 ms, 12 stops of this release failed none either, and the stock matched the checkouts.
Two patches failed in one of 16 transfers back with both releases among the followers. That run has no logs, so the leader's release is unknown.

## The exhausted window

- [`cancelled_responses_keep_other_streams.py`](../../../e2e/cases/operator/cancelled_responses_keep_other_streams.py): 12 of 80 Node.js connections with the default window got `GOAWAY` after a cancellation, as documented. Their slow reads and checkouts all finished. None of 80 with an enlarged window got one, nor any without a cancellation.
- The Go and TypeScript clients enlarge the window when they connect, so the rule cannot apply. That is from reading.
- With 100 lookups per second through HAProxy beside the late response, one of 100 lost its body in each of two runs, against ten on 67b5aa4f and none in the control. The fix's journal entry names that remainder, but the known issues do not.

## The budget of replacements

`wrong_clock_blocks_replacements.py` passes, also with a clock 400 days behind, and fails on 67b5aa4f. Within the hour, a third replacement is still refused, with correct clocks and after a clock 30 minutes ahead.

## The replaced tests

**`TestTickDoesNotEndCampaignThatStartedWithIt` is as strict.** Both forms fail with the first seed without the fix. With it, the new form passes 20 seeds, and the old one fails with seed 6.

**`TestZoneLossNearCapacityRaisesLaterP99AsExpected` is stricter for elections and crashes, but weaker for the wait after a cut.** The original cannot return, since it fails without a planted bug.

| Planted bug | Form before e8d5c73a | New form, with its waits after the cuts |
|---|---|---|
| None | Fails: 1.04 s | Passes: 1.04, 0.84, 1.08, 0.61 s |
| A campaign starts 4 ticks late | Passes: 0.91 s | Fails three limits |
| A gateway resends nothing at a change of leader | Fails: 1.27 s | Fails, by the crashes |
| A waiting gateway does not ask for the leader | Fails: 1.17 s | Passes: 1.17, 1.03, 0.96, 1.01 s |
| After a cut, a gateway resends a call only at the age of 1.1 s | Fails: 1.13 s | Passes: 1.13, 0.68, 1.52, 1.15 s |

**`rolling_restart_halts_after_failed_start.py` is stricter,** because it runs the manual's own loop. It and its control pass, and it fails without `--require-up`.
Without the first `|| exit`, the loop stops every node, and the case reports a failed set-up instead of the bug.

## Leads without a run

- With protocol ticks of 200 ms or more, a leader that does not drain accepts patches between two ticks of its wait.
- `abortHopelessTransfer` still runs only at protocol ticks, which may delay the stop of a zone in a slow set.
- Go's `net/http`, TLS and later HAProxy releases against the rule of the window.
- Metadata leaders whose clocks differ by over an hour each have their own budget.
