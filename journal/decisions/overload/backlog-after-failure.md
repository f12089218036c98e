# The backlog after a failure at peak

**Problem.** On 40 machines of 2 cores (six order sets) at 250,000/s, a zone's cut of 15 s caused waits of 23 s, although elections took 0.4 s.
The backlog outlived the cut and the load, and its last 385,000 checkouts drained at 38,000/s from an otherwise idle cluster.

**Cause in the simulator.** Below ten sets, `order-0` shared its set with `inventory-0`, and one node leads all groups of a set. That node has a sixth of the orders and all
of the stock. If its machine is slow, `order-0` commits less than its 41,700/s, and its backlog grows for as long as the load lasts. The tail is then one group at its capacity,
while five are idle. The real run has no trace by group, so this is a reproduction of its symptoms, and no proof.

**A second cause**, with clients that have no budget: an overload renewed itself with each 429, at a leader that was often idle.

**Decision.** Inventory groups have sets of their own from four order sets. An overload ends once no request has waited for 200 ms.

Unless stated, figures are from the load simulator with the [calibrated costs](../../experiments/testing/simulator-costs.md) and equal machines, one seed each.
The simulator's clients had no retry budget, so they now use the Go client's (`base/retrybudget`), and model its moves away from a silent node.

## The suspects

The same 40 machines and rate. With nodes of the calibrated speed, the backlog was gone after 2 s. These runs slow the inventory set down from the cut on, for 6 s.

| Slowdown | Clients | Longest wait | 429s | The last 2 s of the drain |
|---|---|--:|--:|---|
| 1.6 | Go client | 1.3 s | 47,000 | No backlog |
| 2.8 | Go client | 7.3 s | 1.1 million | 23,000 to 41,000/s |
| 2.8 | Retries every 500 ms | Over 10.9 s | 5.6 million | 15,000 to 46,000/s |

So the tail needs neither the budget nor `bench`. With every order node 1.8 times slower, and a cut of 4 s:

| Order groups | Longest wait | 429s | p99 3 s after the loss |
|---|--:|--:|--:|
| 6, one of them on the inventory set | 3.6 s | 209,000 | 1,828 ms |
| **5** | 0.49 s | 0 | 57 ms |

```sh
go test ./internal/testing/loadsim -v -run TestPrediction -nodes 40 -payment-nodes 10 -generators 4 -measured-vm -costs '{"SpeedRatio":0}' \
  -order-slowdown 1.8 -retry-budget -rate 250000 -ramp-up 1s -fault cut -fault-seconds 4 -order-groups 6
```

That command has the same cluster and fault as the table, with other row counts and phases.

**Wrong guess:** four generators × six groups × the budget's 1,600 retries per second is 38,400/s. That is a coincidence, since each answered retry allows another.
The other suspects were tried on ten nodes of 1 core at 45,000/s, with the election delayed to over 1 s:

| Change, by itself | Longest wait | 429s | Kept |
|---|--:|--:|---|
| None | 2.05 s | 2,600 | |
| An answered retry allows two | 2.06 s | 1,200 | No |
| Timeouts do not limit a gateway's credit | 2.05 s | 2,600 | No |
| Gateways do not resend because a later call was answered | 2.07 s | 1,200 | No, although it saves 35,000 of 51,000 resends |
| The client waits another 500 ms at a node that answers other calls | 2.07 s | 0 | No. After a shorter stall it gave 775 ms instead of 855, but it breaks `AttemptTimeout`. |
| No budget: retries every 500 ms | 1.66 s | 11,600 | No |

**Not built:** new calls wait behind the client's backlog, under one window per group. That would bound the oldest wait, but a lasting overload would make every call late,
and calls to one unavailable inventory group would block all others.

## What a set for the inventory gains and costs

The highest rate with a p99 of at most 100 ms, in thousands per second, on a ramp of 10% per 0.6 s. Order nodes are three times slower, which keeps the runs short.

| Order sets | 1 core: shared | Own set | 2 cores: shared | Own set | 8 cores: shared | Own set |
|---|--:|--:|--:|--:|--:|--:|
| 2 | 51 | 42 | 83 | 56 | 117 | 60 |
| 3 | 63 | 83 | 103 | 124 | 175 | 120 |
| **4** | 76 | **122** | 137 | **165** | 234 | **176** |
| **6** | 78 | **138** | 169 | **205** | 218 | **218** |
| **7**, with two inventory groups | | | Under 140 | **225** | | |

- With 8 cores each group has a thread, so sharing is free, and a set without an order group is lost capacity. `init` cannot know the cores. Three sets would lose a third there, so they still share;
  four lose a quarter, and `order_groups` restores the earlier placement.
- With as many payment sets as order sets, a payment group now hears from two coordinators. With 20 + 20 nodes at 15,000/s, all nodes used 11.3 cores instead of 10.0, and p50 was 18.0 ms instead of 18.8.
- Existing clusters keep their groups.

**Failed:** another member of the shared set leads the inventory group. With four sets that held 76,000/s on 1 core and 110,000/s on 2, no more than before.
A guess: each member still applies both logs, and the followers do the HTTP work of a busy leader.

On real processes the gain was smaller. With 20 + 5 nodes, a core each and loopback, the busiest order node used 62% of its core with a shared set and 56% without at 110,000/s,
and 85 and 75% at 160,000/s (one run each, 0.1% steal time). Their waits say nothing about the loss, since the paused zone had the inventory leader only in the new placement.
At 160,000/s both stalled 2 to 3 s after its return, for up to 1.5 s with a shared set and 3.6 s without. That cause was not found.

## An overload that renewed itself

The new test passed with 20 order nodes at 70,000/s. With 30 at 85,000/s, only 62% of the table's rate, clients without a budget still waited 4.6 s. Counters showed one group that shed
7,000 requests every 500 ms, indefinitely. The requests that were shed together came back together. An overloaded leader accepts 150 ms of what it has recently completed, so it shed most of the burst,
along with the new requests that arrived during it. Each 429 kept it overloaded for another 2 s, although its queue was empty between the bursts.

| An overload ends | Longest wait in s; seeds 1, 2 and 5 | Threefold overload, thousand commits/s; seeds 1 to 8 |
|---|---|---|
| 2 s after the last 429 | Over 5 in each: the bursts lasted until the load ended | 55, 62, 64, 63, 64, 61, 65, 63 |
| Also after 100 ms without a queue | 2.7, 2.6, 2.3 | 55, 57, 64, 58, 64, 62, 65, 62 |
| **Also after 200 ms without a queue** | 2.7, 3.2, 2.3 | 55, 64, 64, 63, 64, 61, 65, 63 |

Seeds 3 and 4 shed nothing and waited 1.25 s. Removing the gateway's limit after timeouts, or its resends, did not end the bursts.
On real processes, in three alternating pairs with at most 0.1% steal time, the cost is within a wide noise:

| Scenario, with 300,000 accounts | Before | After |
|---|---|---|
| `retries --capacity 27000` | 107, 199, 130% | 139, 121, 100% |
| `overload --capacity 45000` | 59, 113, 114% | 105, 113, 91% |

The bursts themselves were seen only in the simulator.

## Ten nodes with a core each

Real processes on an idle machine without steal time, the standard workload, and the leaders' zone paused for 15 s. The placement of ten nodes is unchanged, and the Go client's retries have jitter,
so neither change is expected to show here.

| Load | Longest wait, ms | p99 |
|---|---|---|
| 60,000/s, no fault | 6,862; 285; 130 | 6,160; 201; 90 ms over the run, so this rate is not held |
| 45,000/s | 962; 474; 513 | Worst second from 3 s after the loss and the return: 164, under 100, and 112 ms |

The held rate was not searched for, so 45,000/s is more than 75% of it. In three shorter runs at 45,000 and 60,000/s,
the elections took 0.27 s, and the groups returned to their preferred leaders 2.4 to 6.2 s after the zone. At 60,000/s that transfer was followed by a p99 of 225 ms in one run, and of 2.1 s in
another, which was before these changes. A fourth run stalled for seconds, also before the fault, as did the first run of the table; the cause was not found. Why a transfer stalls that long is unknown. On a busy host, the election of a paused leader that was saturated took 0.75 and 0.9 s.

## On real processes

The stalls of ten nodes were an overload of [one leader](../replication/leader-placement.md#placement-by-load). With spread leaders, a zone's pause at 80,000/s still caused waits of 5 to 19 s.
Counters in the gateways and queues, every 250 ms, showed a chain:

1. [The elections took up to 1.1 s](../replication/failure-detector.md#silence-of-a-busy-leader).
2. The leaders then started requests in order, after 600 to 880 ms in the queue. For a second, nearly all answers came after their clients had given up, and the live requests aged behind them.
3. Each timeout lowered a gateway's credit to what was still pending, so a mass timeout left almost nothing. One leader got 300 calls in 250 ms while it was half idle.
4. Answers overtook each other, which the gateways took for losses: resends were a quarter of a leader's arrivals, although it was on the same node.

| Change | By itself |
|---|---|
| A request that has waited 300 ms starts only while no later one waits | In the gateway's model, timely answers in the second after a stall of 0.8 s at 90% load rose from 0 to over 85% of the capacity (together with the next row). Nothing more is shed. |
| The credit is at least what was answered in the last 150 ms | Not measured alone |
| No resend to a leader on the same node, and no first probe while answers arrive | Not measured alone on real processes |
| Timeouts across the gateway's own pause do not limit it | A simulated pause of 2 s shed 168 requests before, and none after |

Not built: a cancellation message, which removes dead requests but still serves those that are about to die; and a shorter lease, whose expired copies the gateway would send again.

An idle machine without steal time, with the zone paused for 15 s at 90,000/s, had longest waits of 358 and 354 ms. The worst other seconds had a p99 of 103 and 111 ms, after the return.
There the returning nodes needed a snapshot of the inventory group, which was sent four times in 5 s, three times with the same size. The likely cause, from the code: an installation waits for the replica's own checkpoint,
which is paced by the rate at which its buffer filled, pause included. The leader gives up after 1 s. A received snapshot now ends that pacing.

All runs on the idle machine, with at most 0.1% steal time and a core per node:

| Load | Before the snapshot's fix and the later rules of placement | After |
|---|---|---|
| 120,000/s: p99 | 127 ms | 68; 33 ms |
| 150,000/s: p99 | 50.2 ms | |
| 90,000/s with the pause: longest wait; worst other second's p99 | 358 and 354; 103 and 111 ms | 381; at most 100 ms |
| 25 nodes at 160,000/s with the pause | 3.6 s at the return, in the earlier section | 648 ms at the loss. The worst second after the return had a p99 of 85 ms, and each member got one snapshot. |

The 127 and 68 ms were each the first run on a fresh virtual machine. The second of them had no change of leader, and its slow seconds were the early ones. First touches of memory are a guess.
The held rate was not searched for, so 90,000/s is 75% of the goal, and perhaps only 60% of that rate.

In the simulator, clients without a budget now wait 1.2 s instead of 2.7 s, and get no 429. That is two timeouts in the lost zone, which no server can shorten.

## Still open at first

- Clients without a budget miss the longest wait of 1 s. Two of their attempts can time out in the lost zone, and each 429 costs another 500 ms. `TestZoneFailureAtPeakLeavesNoBacklog` allows them 3 s, which seed 2 of the table exceeds.
  Before the second change, 20 order nodes at 80,000/s, which were 93% busy during the cut, made them wait 4.3 s.
- The smallest cluster has the burst of a [returning zone](../../experiments/replication/zone-return.md). Ten nodes of 1 core at 55,000/s, after a cut of 8 s:

  | Append, window, unpaced lag in KiB | Longest wait | 429s |
  |---|--:|--:|
  | 512, 2,048, 4,096: the smallest cluster's | 1,782 ms | 47,000 |
  | 64, 2,048, 4,096 | 1,305 ms | 16,000 |
  | 64, 2,048, 512 | 1,906 ms | 55,000 |
  | 64, 512, 512: a scaled-out cluster's | 379 ms | 0 |

  Only the small window helps, and it also limits healthy replication to 512 KiB per round trip. Pacing the appends instead of the acknowledgements would not.
