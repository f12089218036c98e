# Review of the fixes of outages, feed pauses and readiness

An independent tester, a model, reviewed af9523a9, 09301c1f, "Pause feed pages by their size instead of their limit" and "Fail readiness at a node that is cut off from its replica set".
Unchanged binaries ran on eight cores of a busy machine. No answer was wrong. The scripts are in [`e2e/cases/core`](../../../e2e/cases/core/README.md). "Before" is a build without the commit in question.

## Finds

| Script | Result | Cause |
|---|---|---|
| `partial_outage_sheds_healthy_batches.py` | One order set is down with its inventory group. Batches that need neither got 429: 8 to 11% beside 15,000 items/s for that set (3 runs), and 54% beside 30,000 (1 run). The control had none. Before, none got 429, but all waited over 1 s. | An order group that cannot reach one participant never counts as available, so one waiting item gives it `hasOutage`. `startCalls` then refuses all its items once the failed group has filled the shared 4 MiB. |
| `creations_and_checkouts_block_feed.py` | In a payment outage with four creating clients and 20 checkouts/s, 17 to 26% of feed pages got 429 (3 runs; before, 94%). Without either load, none did. One creating client delays pages by up to 3.1 s. | From reading: waiting checkouts raise `getExcessLatency`, so each creation pauses the bulk lane before it parks. The fix covers only a cluster without shoppers. |
| `waiting_reads_across_outages.py`, `FLOOD=lookups RATE=100` | Beside 100 lookups/s of 501 accounts, one of them in doubt, about 90% of another account's lookups got 429 in 4 of 6 outages. None did at 50/s, or without the flood. | [Traced later](../../bugs/overload/outage-filled-shared-capacity.md#open-a-flood-of-lookups-at-the-start-of-a-doubt): the first lookups fill the lane's window, and later ones the gateway's limited credit. |
| `recovery_under_batch_flood.py` | After a payment outage of 8 s, creations of 10,000 accounts get 503 for another 5 to 6 s (2 runs; before, 4.5 s). Checkouts and batches recover within 1 s. | [Traced later](../../bugs/overload/outage-filled-shared-capacity.md#open-creations-beside-waiting-checkouts): the overloaded lane sheds some of each request's calls, which renews the overload. |

## Checks that passed

| Subject | Script | Result |
|---|---|---|
| Lookups and large pages of charges, with withheld decisions and paused sets | `account_lookups_model_check.py` | 19,389 lookups and 2,019 pages agreed with 9,930 checkouts and 1,937 creations, in 2 runs. |
| A payment stall of 2 s with 10,000 batched checkouts/s, creations and lists | `recovery_under_batch_flood.py`, `OUTAGE_SECONDS=2` | Nothing was shed. |
| Lists of charges with one payment set down; leaks | `waiting_reads_across_outages.py` | Healthy lists succeeded from 4 s on, with limits of 100 and 1,000. Three outages in a row gave the same counts, and all reads succeeded 1 s after each. |
| Readiness in pauses, kills, disk stalls and relayed cuts, with 2 and 30 ms between zones | `readiness_in_ordinary_faults.py` | No healthy node reported a lost majority. All nodes fail together only while no checkout can commit. |
| Readiness in a rolling upgrade from 67b5aa4f, and a resize to 20 nodes and back | `readiness_in_upgrade_and_resize.py` | No running node answered 503, in 2 runs without load. |
| Checkouts beside consumers that replay small partitions | `partitioned_replay_delays_checkouts.py` | With 2 ms between zones, p99 was 21 and 26 ms (before, 22 and 35 ms). With 30 ms and `limit=10000` it was 97 ms (before, 86 ms), for nine times the pages. One run each. |

From reading, a shed creation has no running attempt, and a request with some stored rows gets 503. No test looked for a write that executed after its 429, which the API documents as an unknown outcome.

## The changed test

`TestAcceptQueueIsShortOnlyWhileHandshakesAreSlow` is as strict as before. Of six bugs planted in `acceptqueue.go`, both versions caught the same four. Both miss a tenfold `maxUnlimitedDelay`, and a `servedCount` that is never reset.
With a minimum backlog of 32, the new version blocks in `dial` until the test's timeout, where the old one failed an assertion. With a sleep of 20 ms while the slot is free, the new one passed 5 of 5 runs and the old one none.
Its dials now have a timeout, so that bug fails an assertion after 10 s.

## Not tested

- `IsFlooded` omits all items of an order group that misses one participant, so an overload of healthy batches in such an outage may have no intake limit.
- A feed page of a partition without events scans up to 200,000 others, and counts as 1 KiB.
- Readiness during a spare's takeover, and on saturated links.
