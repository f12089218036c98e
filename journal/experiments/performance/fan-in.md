# Fan-in at leaders

**Problem.** With requests at random nodes, a leader of a large cluster gets about one checkout per message, and a message costs it
90 µs on a small machine. The first release sent such checkouts through payment leaders from 60 nodes on, with 10 ms of waiting on each hop, at any load.

| Option | Assessment |
|---|---|
| A grid of √N relays | The least fan-in, but every node is on some path, so 2% of degraded machines would set the p99. Not built. |
| Each gateway decides by its own batch sizes | It cannot know whether the leader is busy, so an idle large cluster would pay the hop. Not built. |
| **The leader asks for its own followers** | They are nearly idle and already connected to it. The gain is at most fourfold. |

A gateway follows the request for 2 s and then tries the direct way, so the leader keeps about as many direct messages as its limit.
A relayed call that is overdue goes directly, and the next follower is used afterwards.

Simulated, 2-core small machines, HTTP/1.1 to random nodes; p50 and p99 in ms:

| Direct messages per second | 100 nodes, 150,000/s | 300 nodes, 300,000/s |
|---|---|---|
| **3,000** | 45, 60 | 45, 63 |
| 10,000 | 55, 84 | 60, 200; 12 changes of leader |
| No relays | 55, 84 | 126, 286; 37 changes of leader |

Lower limits were not tried: the five other nodes of the smallest cluster can send 2,000 messages a second.

## Other limits that the simulator shows

| Run | Result | Limit |
|---|---|---|
| 15,000/s on 10, 100 and 1,000 (1-core) nodes | p99 27, 32 and 36 ms | |
| 100 nodes, routed, 450,000/s | p99 54 ms | Order leaders and the hot SKU's leader use 1.3 cores, payment leaders 0.5, followers 0.2 |
| The same with 75 order and 25 payment nodes | p99 53 ms | Only the hot SKU's leader; order leaders use 0.7 cores |
| 100 nodes, a zone lost at 270,000/s | Longest wait 266 ms; 99 ms at its return | |
| 950 1-core nodes, 50 generators, 1.5 million/s | All commit, p99 170 ms | The hot SKU's leader is saturated. Order leaders use 0.83 cores, and most of their writes go to generators. |
| The same with 30 generators, and SKU reads sent to followers | p99 121 ms | The hot SKU's leader is still saturated |
| 300 nodes, 1.2 million/s, with those reads | p99 74 ms | |

The figures above use the uncalibrated costs. Those below use the [calibrated ones](../testing/simulator-costs.md#calibration-to-virtual-machines).
Each is the p99 of checkouts in one simulated run of 0.5 or 1 s, so differences under 10% are noise.

# Streams at inventory leaders

**Problem.** Every coordinator sent a batch to every inventory group in each round, and a round ends after 12 ms even without an answer.
A batch and its reply cost a 1-core leader about 100 µs. At 1.5 million/s, the hot SKU's 390,000 prepares already take about half of that core.

950 1-core nodes, 1.5 million/s, the hot SKU's leader on a median machine; p99 in ms:

| Design | 126 order groups | 66 | 53 |
|---|--:|--:|--:|
| A batch per round | Overloaded with an earlier, higher cost per prepare | The same | 187, with 1.42 million/s committed |
| A busy stream waits 250 µs per coordinator between batches | 115 | 102 | |
| **A stream waits for its last reply** | 104 | 84 | |
| Both | | | 79 |

The columns have the defaults of 16, 14 and 11 inventory groups. Waiting for the reply needs no cost model, and an idle stream sends at once.
On 300 2-core nodes (37 order groups) at 1.35 million/s, it lowers p99 from 88 to 56 ms. On 100 (12 groups, with payment streams waiting too), it raised p99 from 52 to 60 ms
at 450,000/s and from 42 to 46 ms at 15,000/s. So it starts at 24 order groups, between the two sizes.

Its price is up to one more round trip where the delay is distance and not load: with 15 ms added at each inventory replica, p50 rises from 80 to 101 ms.
The leader also stays near 100% CPU at any high rate, so its utilization does not show its headroom.

| Not built | Why |
|---|---|
| Followers combine the streams | Each already uses half of its core, and would add a quarter of the fan-in and a hop. The slowest of four would set the tail. |
| A cheaper prepare | The leader's profile is flat: no function has more than 8% of its time. |

With both this and the [lower catch-up limits](../replication/zone-return.md) forced on for all sizes, the short run of package `sim` passes, except for two scripted scenarios
that withhold a batch or its reply and expect the next batch at once. A real cluster of 15 nodes with 24 order groups had a clean audit after a zone's cut and a wiped inventory leader.

## Group counts

More order groups mean more fan-in, and an order group has one stream per inventory group. Payment groups add neither, so the largest cluster gives them the remaining machines.

| Order + payment nodes | Order + inventory groups | Order leaders' median CPU | p99, hot leader on a median machine | On one at the 85th percentile of slowness |
|---|---|--:|--:|--:|
| 710 + 240 | 126 + 16 | 48% | 104 | |
| 400 + 550 | 66 + 14 | 63% | 84 | |
| 320 + 630 | 53 + 11 | 62% | | 171, overloaded |
| **320 + 630** | **48 + 16** | 78% | 72 | 123 |
| 280 + 670 | 40 + 16 | 81% | 81; 102 with packets, votes and coordination 20 to 40% dearer | 101 |
| 240 + 710 | 32 + 16 | 87% | | 94 |

At 100 nodes and 450,000/s the split hardly matters: 12/3/5 groups give 52 ms, 10/4/6 52, 10/5/5 55, 9/4/7 55 and 13/2/5 58. Neither do rounds: a timeout of 6 ms gives 58,
rounds of 4 ms 54, and a full batch of 4 KiB 57. Equal machines give 40 ms, so the remaining option is to put leaders on their sets' fastest members.

## HTTP/1.1 to random nodes

A node has about 1,500 requests a second for 20 groups, so nearly each is a packet of its own on each hop. Tunnels are half of all CPU time,
and followers use a whole core. 100 nodes, 24 generators, 150,000/s:

| Design | p50 / p99, ms |
|---|---|
| **Unchanged** | 37 / 67 |
| No relays | 36 / 685, overloaded |
| Relays from 500 direct messages a second instead of 3,000 | 37 / 63 |
| Gateway rounds of at most 12 ms instead of 6 | 43 / 73 |
| 3 ms | 34 / 58 |
| 2 ms, and a stream timeout of 6 ms | 31 / 55 |
| No gateway rounds | 31 / 294, overloaded |

None reaches 50 ms. Shorter rounds gain 10 ms but approach that overload, in a model that is too optimistic here, so nothing changed.

**Unexplained:** the real 48 / 103 ms at 70,000/s, where the model has 33 / 60 at the right CPU utilization. Wrong guess: the six generators' tunnels, which are 87% busy;
24 generators give the same latency. Three order leaders had 16 to 22% steal time in that run, and all three lost their groups. Raising the model's steal time 2.5-fold gives 38 / 71 ms.

## Predictions

[docs/internals/simulation.md](../../../docs/internals/load-simulation.md#predictions) has the commands. The last column is a judgment, from the model's errors.

| Run | Target | Simulated | Expected on real machines |
|---|---|---|---|
| 15,000/s on 10, 100, 300 and 950 nodes | 1.25 times that of ten | 25-53 and 39-45 (three seeds), 41, 45 ms | Met if the ten measure 36 ms or more |
| 100 nodes, 450,000/s | 50 ms | 52 ms | Missed; measured 88 ms |
| HTTP/1.1, 150,000/s | 50 ms | 67 ms | Missed, at 100 ms or more |
| 300 nodes, 1.35 million/s, the same rate per core | 50 ms | 56 ms | All commit, at 70 to 110 ms |
| 950 nodes, 1.5 million/s | 100 ms | 72 to 123 ms | Probably missed, at 120 to 200 ms; overload with a slow hot leader |
| A zone cut at 60%: longest wait, 100 and 950 nodes | 500 ms, 1 s | 321 and 459 ms | Marginal; met |
| Its return | 200 ms | 84 and 136 ms | Marginal |
| 2% of 950 degraded, with the hot SKU's leader | The rate is held | p99 is 70 ms again after 1 s; longest wait 1.2 s | As the healthy run |
