# Goodput above the capacity

**Problem.** Without zone a, [the sale](../../experiments/performance/sale-in-zone-failure.md) lost half or more of its commits just above its capacity, and `retries/tenfold` committed 25 to 49% of its rate in time.

Causes come from counters that every lane, gateway and client printed twice a second. Real runs are single ones on a shared machine, whose speed varied by a factor of two between runs without steal time,
so only their counts are evidence. Simulated ones have ten nodes with a core each, four times slower, without zone a, with unrouted Go clients and one read per checkout; they hold 42,000/s.

## The nodes

| Cause | Evidence | Change | By itself |
|---|---|---|---|
| Gateways doubled their limits between 429s | A leader shed 40% of what had been decoded and forwarded | Growth by 1/32 and 16 checkouts per round trip, for 300 ms after a 429 | Simulated at 60,000/s: 30,000 to 35,000 commits/s, with a first version of 1/16 |
| An overload halved the leader's window | Shorter rounds, at the same fixed costs | It keeps its size, unless the leader is starved | 36,000 to 39,000/s at 60,000/s; 29,000 to 33,000/s at 80,000/s. The median rises from 140 to 175 ms. |
| A fall of the capacity under a steady demand was no overload for 2.5 s | A queue of 13,000, and up to 40,000 timeouts per second | A new peak after 750 ms is one | The worst second of a 20% slowdown: 22,000 to 27,000/s. No gain at 50%. |
| The wait in order was 300 ms at any service time | Services of 200 ms made nearly all answers late | Wait and service share 400 ms | The worst second of a 30% slowdown: 11,000 to 18,000/s. With the previous row, at 50%: 6,400 to 12,000/s. |
| Calls that waited for stock lowered the gateway's limit, and filled the rest | Leaders with 560 of 1,700 in progress and no queue, while gateways refused | A call that a 300 ms later one has overtaken changes nothing. A mass drop leaves half of the usual rate. | Not separable on real processes; the simulator has no contention |
| The gateway aimed at 100 ms | | 150 ms | Switched every 2 s within one `overload`: 67,000 and 71,000 attempts/s apart from a slow phase of the host, which is within the noise |
| Each probe of a silent participant repeated up to 128 KiB | A starved leader spent its time on probes, and took its own iterations for silence | A small new batch | `TestStarvedNodesKeepCommittingForUnroutedClients`, 20 seeds: 26 to 12,500/s became 8,100 to 12,700/s. The simulator overstates a resend's cost. |

In the simulator these keep 39,000/s at 60,000/s, against 31,000/s. With one read per ten checkouts, 1.3 times the capacity of 50,000/s commits 45,000 to 48,000/s, against 42,500/s at the first seed.
A zone's loss at 80 to 90% of the survivors' capacity shed nothing before either, and drains at their full rate (`TestSurvivorsOfZoneLossDrainBacklogAndKeepGoodputAboveCapacity`).

**The largest cause of the sale's collapse was not admission.** With the first changes it still fell to 7,000 commits/s once holds expired: each order group had up to 10,000 transactions that waited for stock.
That ended when the expiries of sold-out SKUs were reserved together. With both, 90,000 carts/s committed 43,000 to 49,000/s in most overloaded seconds and 34,000/s in the worst, against about 55,000/s before the overload.

## The Go client

| Cause | Evidence | Change | By itself |
|---|---|---|---|
| Calls waited for a stream in order | 30 to 50% of all commits were first attempts that ended after 500 ms | A call that has stalled and is about to expire yields to later ones | Under 10% in a later run, with the next row |
| The monitor ran the handlers of all timeouts | Ticks of up to 8 s. After 3 s the routes counted as an idle client's, all ten nodes got calls, and commits fell to 0 for seconds. | Mass timeouts run in a goroutine, and routes stay in use while their leader answers | At `--capacity 70000`, in a run of 15 s: 18 to 65%, and no second under 32,000/s |

The manual had blamed that spread on a silent leader.

## `scenario overload`

It is not shown to have improved. With 300,000 accounts and six cores for the generator, it committed 81% of a given 55,000/s before these changes. Later builds committed 91% of a measured 37,000/s, 28% of a measured 51,500/s,
and 85% of a given 50,000/s. The median of a 429 was 266 ms before, and then 21, 121 and 85 ms. In the run with 28%, the leader had latencies of 500 to 1,000 ms with few requests in progress, and its own timers were up to 200 ms late.
Other runs of both scenarios had such phases too, without steal time, and their cause was not found. First touches of memory are a guess.
`perf` covered only the run with 85%, in which page faults took 1 to 5% of the two cores, the API 7 to 15%, checkpoints and merges 2 to 12%, and idling 1 to 7%.

## What failed

| Attempt or guess | Result |
|---|---|
| Every overtaken call takes the latest answer's latency, as CoDel takes the minimum | Landed, and replaced. Replays and idle groups answer early, so the limit reached 20,000 calls at a mean latency of 300 ms. |
| Under overload, admit only from the read that drains a socket | Fewer late commits, but the limit stayed unused: 97% against 108% |
| 75 or 40 MiB/s of refusals instead of 150 | Switched within a run: 19,000 and 15,000 timely commits/s against 11,000, with periods that differed threefold. Not kept, since a threefold load with six attempts needs 150 to get its 429s. |
| A gateway target of 200 ms with a window of 175 ms | A fifth more attempts, but a tenth of the commits came too late |
| Wrong guess: resends | They were at most a seventh of a gateway's calls in the sale. Not examined: 429s to the checkouts of holds, which then expire. |

## What stands in the way

- **Reads are not shed with the writes.** They have half the latency, so their window never fills. A sale's reads rise with its carts, and at twice the capacity they leave three quarters of it. Shedding them would reverse the documented priorities.
- **The first second of an overload** commits a third of the capacity, while the leader tells it from a stall. Its 429s take 100 to 300 ms.
- **Refusals on starved nodes.** The simulator's tenfold case (a quarter of the held rate) and `costly-refusals` (78%) are unchanged. Refusing takes the leader's whole share of the cores there.
  The real loop then leaves connections unread, which the simulator does not model. That budget counts bytes, and should count time.
