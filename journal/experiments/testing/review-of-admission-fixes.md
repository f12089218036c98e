# Review of the fixes of admission

A model that wrote none of these fixes tested be19bd42 against the release 67b5aa4f. Each run used `checkoutdb dev` on four cores of a host with a load average of 100 to 340,
often beside another run. No data was lost and no answer was wrong. Finds 1 to 4 are regressions. The scripts are in `e2e/cases/core/`.

## Finds

| | Script and trigger | be19bd42 | 67b5aa4f | Control |
|---|---|---|---|---|
| 1 | `sale_start_sheds_on_slow_link.py`: 70 ms between zones, a step from 200 to 3,000 checkouts/s | 5 to 33% of the next 3 s get 429, at 6 of 6 steps | None, at 6 steps | None at 2 ms |
| 2 | `waiting_refunds_block_other_refunds.py`: 1,000 refunds of 100 lines wait for a failed inventory group | 87% and 34% of the healthy groups' one-line refunds and releases get 429 or 503 | None, 2 runs | None |
| 3 | `large_pages_starve_small_pages.py`: 40 ms between zones, 500 checkouts/s, 20 pages/s of 100 orders | 77% and 87% of the lists of customers with one order get 429 | None, 1 run | None |
| 4 | `large_holds_delay_small_expiries.py`: 60 ms between zones, 2,000 holds of 100 lines expire in one second | One-line holds expire 1.3 to 2.3 s late, 2 of 2 runs | 0.06 s, 1 run | 0.09 s |
| 5 | `slow_link_with_jitter_sheds.py`: a gateway's delay alternates between 700 and 800 ms | 4,640 of 6,000 checkouts get 429, 2 of 2 runs | 5,080 | None in 2 runs; 2,100 in a third, beside a heavy load |

The causes are from reading the code. No patched build confirmed them.

1. `overload.md` says that a slow link is no overload. Completions lag arrivals by one latency, so `isSteep` takes any step for an overload if that latency is long but within the 200 ms of `timelyAt`.
   `TestRisingDemandOnSlowLeaderShedsNothing` uses 400 ms, where the rule is off. At 40 ms and 2,000/s nothing was shed. A rise over 6 s shed 129 checkouts at one of three steps.
2. An outage's 429s should limit only that group's calls. Hidden work counts against `maxSuspendedWork`, which about 550 such refunds fill. The others stay in the window of `returnLane`.
3. `startNext` pauses all of `pageLane` after a large page, and `getBulkPause` takes the network's latency for load. The pause is documented, but not that small pages share it. At 20 ms and 50 checkouts/s nothing was shed.
4. `api.md` promises 1 s up to about 3,000 such holds per second, at any round trip. `maxExpiryWindow` has about 90 of them per round trip, and small holds wait behind them. 1,000 holds of 50 lines were timely.
5. The fix for slow links is incomplete: `observeLateWrite` takes any latency 50 ms above the lowest for a queue. These clients would have timed out anyway, but the limit applies to the gateway's other clients too.

## What held

- **Purchase limits** were exact for 1,866 carts of up to 60 limited lines, with sales' limits, holds, partial refunds, concurrent carts and pauses (`purchase_limit_model_check.py`).
- **Combined loads**, on eight cores: 5,000 expiries and 3,000 concurrent refunds of 100 lines, and 200 readers of such histories. All of 500 unrelated checkouts/s committed, with a p99 of 80 ms.
  The refunds reached only about 450/s, and 1,152 of their attempts got 503. The release was not run for comparison.
- **Large batches** of 1,000 carts of 20 lines, four of which needed a failed inventory group: the other 996 committed, twice in each of two runs.
- **The feed**: a gateway that was cut off early or late in a wait answered 503. With one order group paused, three partitions delivered each of 3,994 events once, with and without `wait`. That took over 30 s.

## Changed tests

| Change | Verdict |
|---|---|
| The simulator moves a further loop to the idlest thread | Accepted. `placement.Planner.moveLoop` does so too, and more readily: from 75%, for several loops, and without the limit of 25% for the target. `TestShortStallAtPeakShedsNothing` passes at 12 of 12 seeds with it, and 2 of 4 without. |
| The simulator starts 1,024 requests per poll | Accepted as a model, with a reservation. A node has that constant, but tests it after a whole read of up to 256 KiB. One connection then gives about 1,050 requests of 250 bytes, and several up to 2,070. The model is the favorable end. |
| `TestOverloadKeepsGoodputInEachSecond`, which that bound is said to fix | **Not fixed.** Of seeds 1 to 11, it fails at 6 and 9 with 1,024, and only at 1 with 2,048. The change moved the failure away from the default seed. Each failure is a second after the first without any 429, with enough commits. |
| `TestOverloadOfStarvedNodesLosesGoodputAsExpected` takes `-seed` | As strict: the default is still seed 0. `threefold` passes at eight seeds that the author did not use, with either bound. But its rule causes find 1. |
| `TestSaturatedLeaderKeepsGroupsOnSlowLinkAsExpected` tries 4 seeds, and since 673532bb 24 others | It guards no behavior, and is only less likely to announce a fix. It now searches for a seed that shows the issue. |
| `TestTimeoutsLimitGatewayOnlyWithLateAnswers`: a growing latency replaces a constant one | Justified, since the old input was the slow link, and `TestLinkThatBecomesSlowShedsNothing` now requires the opposite for it. Neither has jitter. |
| `TestOneLongWaitShortensLaterBatches` | Stricter: an expected failure became two assertions. Its model now answers probes, as a leader does. |
| `TestLateAnswersToProbesShedNoCheckoutOfStall`, and the counts in `orders/table_test.go` | Only the set-up changed. |
| The simulator's store keeps the rows of holds | Closer to the real store. |

## Not tried

- A lost block of holds beside large expiries, and purchase limits that are cancelled, cached, or counted over more than 130,000 rows.
- Find 2 with releases as the trigger, or with small refunds in larger numbers.
- A window forgets slow work after 500 ms as soon as one small request completes, so a steady mix of small and large refunds may collapse as before.
- A 2 s stall at 15,000 checkouts/s, directly or through HAProxy.
