# One group per replica set or several

**Problem.** A group's state machine runs on one core. Each further group adds its own entries, messages and syncs.

Measured busy time per checkout under load: a coordinator 6 to 10 µs, a payment or inventory replica 2 to 3 µs,
an order follower 0.4 µs. One coordinator therefore ends at 100,000 to 150,000/s.

Ten nodes on 32 cores; order/inventory/payment groups. The host was shared, so the spread between runs is large.

| Groups | Load | Result |
|---|---|---|
| 2/1/2 | 300,000/s batched, one run | 200,000/s committed; both coordinators were busy 96% of the time in a similar run |
| 3/1/1 | the same | 288,000/s committed |
| 4/1/2 | the same | 297,000/s committed |
| 3/1/1 | 15,000/s, three runs | p50 12.0, 12.0, 12.3 ms; 11.6 cores |
| 4/1/2 | the same | p50 12.4, 12.2, 12.8 ms; 12.4 cores |
| 3/1/1 | 200,000/s batched, three runs | p99 180, 78, 1,262 ms |
| 4/1/2 | the same | p99 71, 83, 92 ms |

**First choice, wrong:** 3/1/1, as the cheapest at the customer's rate. On a quiet machine its payment leader was then
busy 88% of the time at 280,000/s, and it was the first group to queue.

**Chosen:** 3/1/3 for the smallest cluster. Each payment group hears from one coordinator, whose batches are already
paced, so it proposes them at once: p50 at 15,000/s is 11.9 ms in spite of two more groups. Larger clusters use one group
per set ([scaling.md](../../experiments/performance/scaling.md)), because their machines are small and their fixed costs dominate.

## One group of each kind, after the event loop

Three alternating runs. The first pair met a busy host.

| Load | 1/1/1 | 3/1/3 |
|---|---|---|
| 15,000/s: p50; nodes' cores | 13.8, 11.8, 11.6 ms; 9 | 11.8, 11.6, 11.6 ms; 12 |
| 150,000/s single: p99 | 1,524, 87, 104 ms | 98, 55, 45 ms |
| 300,000/s batched: committed | 173,000, 236,000, 242,000/s | 280,000, 300,000, 300,000/s |

One group per kind saves a quarter of the CPU at the customer's rate, and holds neither peak rate.

## Four of each, for a sustained 300,000/s

| Groups | Coordinators busy | p99 over a minute, one run | 450,000/s batched, p99 | Cores at 15,000/s |
|---|---|---|---|---|
| 3/1/3 | 67% | 56 ms at best, with seconds of 688 ms | 195, 71, 90 ms | 1.52, 1.16, 1.07 |
| 4/1/2 | 48% | 40 ms | 69, 67, 67 ms | 0.99, 1.16, 0.98 |
| **4/1/4** | | | | 1.25, 1.31, 1.36, on another machine |

4/1/2 is the fastest. But with it a payment leader limited to 20 Mbit/s only just fills its link, the failure detector leaves it in place, and p99 stays at 70 ms.
4/1/4 passes that test, and probably costs the target of 1.2 cores. A detector that sees a full link would allow 4/1/2.

## Six, two and two on a large machine

Quiet 32-vCPU machines, without profile-guided optimization, 15 to 20 s per run; one run each. The two series met different hosts, whose costs differ by a fifth.

| Load | 4/1/4 | 6/2/2 | 8/2/4 |
|---|---|---|---|
| 15,000/s: cores; p50 | 1.7; 10.6 ms | 1.7; 10.8 ms | 1.9; 12.0 ms |
| First host: busiest order and inventory loop | 56% and 56% at 400,000/s | 63% and 52% at 550,000/s, overloaded | 50% and 55% at 550,000/s, overloaded |
| Second host, 450,000/s: the same; p50/p99 | 81% and 77%; 121/893 ms | 58% and 46%; 41/160 ms, and 471/5,636 ms with 3.9% steal | |

With 6/2/2 no loop limits the rate before the machine's cores do, and the low rate costs the same. `dev` chooses it from 24 cores on.
`init` keeps 4/1/4: it does not know the machines, a second inventory group adds a branch to a sixth of the carts, and two payment groups leave fewer leaders to spread.
On two crowded cores at 35,000/s, 1/1/1 cost 53.5 µs against 56.0 and 55.0, and overloaded in its second run, so `dev` does not choose fewer groups on small machines.

## A third payment group

With 16 million accounts and a read per checkout, two payment leaders' threads delayed their votes, and a decline waits for that group twice. The retail mix at 270,000/s on a quiet 32-core machine, one run each:

| Groups | Accounts; seconds | p50/p99, ms | Reads' p99 | A payment batch's mean/p99, ms | µs per checkout |
|---|---|---|--:|---|--:|
| 6/2/2 | 4 million; 10 | 28.9/59 | 40 | 8.2/17 | 59 |
| 6/2/3 | | 26.9/52 | 36 | 7.4/16 | 56 |
| 8/2/4 | | 33.3/68 | 47 | 9.6/22 | 61 |
| 6/2/2, with rounds of 4 ms | 16 million; 30 | 27.1/55 | 46 | 9.8/20 | 62 |
| **6/2/3**, with those and [eager positions](../performance/sell-out-latency.md#positions-that-do-not-wait-for-a-round) | | 23.3/45 | 38 | 7.6/14 | 64 |

`dev` now chooses 6/2/3. [Runs of 60 s](../../experiments/performance/sustained-peaks.md) on a later build did not hold that rate.
Eight order groups make more messages for the order leader's shared thread, which is 85% busy.

## On separate machines

Machines of 2 cores, whose network is a tunnel on those cores; [the runs](../../experiments/performance/forty-machines.md#second-run) have the details.

| Machines | Groups | p50; p99; longest, ms |
|---|---|---|
| 10, at 70,000/s, two runs each | **4/1/4** | 25; 41; 72 and 25; 47; 89 |
| | 6/2/2 | 34; 65; 99 and 31; 63; 142 |
| 40, at 250,000/s through a zone's power loss, one run each | 5/1/2 | 31; 274; 1,982 |
| | 10/1/2 | 32; 154; 1,226 |
| | **10/1/4** | 30; 86; 630 |

So `init` keeps 4/1/4, whose five groups per set spread one to a node, and 6/2/2 stays a choice for large machines.
From 4 to 10 order sets, each set now has two groups. A set without load still has one leader, and a busy one two, which halves the backlog that a failover gives a cold node.
The cost is twice the streams at the inventory leader, which used 1.2 of its 2 cores instead of 1.1. Only six order sets were measured; the bound of ten is a guess at where that cost starts to matter.
