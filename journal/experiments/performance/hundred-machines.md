# A hundred machines of 2 cores

**Questions, written before the first run.**

1. Do 100 machines sustain 600,000/s at a p99 of 50 ms, and at which rate do they break? One 32-core machine saturates below that rate.
2. Why is the median 30 ms on separate machines, and who are the slowest 1%?
3. Should 15 order sets have one group each, as now, or two? Do shorter rounds or direct requests help?

The cluster is that of the target: 75 order and 25 payment nodes, and eight generators. Each run had new machines, whose speeds differ by up to 2 times; about a tenth lost over 10% to steal time.
The network is a tunnel on the machines' own cores, with a round trip of 3 ms. All figures are single runs with 3 million accounts. No request failed.

## First run

Commit 90159694. Both audits were clean. Groups are order, inventory and payment groups; 12/3/5 is the default.

| Groups | Rate; seconds | p50; p99; longest, ms | Notes |
|---|---|---|---|
| 12/3/5 | 400,000; 25 | 29; 139; 2,050 | 47 to 70 ms in calm seconds. Ten leaders went on trial in 7 s. |
| 12/3/5 | 600,000; 40 | 50; 2,458; 5,616 | 13 s of backlog after two transfers |
| 24/3/10 | 600,000; 90 | 40; 131; 3,193 | One payment group moved between two members nine times |
| 24/3/10 | 400,000; 60 | 42; 92; 444 | Streams wait for their replies from 24 order groups on, for 9 ms instead of 3 |
| 24/3/10 | 800,000; 15 | 150; 6,881; 9,911 | 769,000/s committed |

The last three switched a setting every 5 s. Round timeouts of 6 and 3 ms, and full batches of 3 and 40 KiB, were within the noise. Direct requests lowered p50 by about 3 ms, but overloaded leaders in the second run.

## Causes and changes

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| Pings on rarely used links | The 1% of duplicates made 55% of an order leader's packets. A checkout outlasts a link's timeout of 30 ms, so each cost a ping, a pong and their acknowledgements. | [Timeouts grow with the cluster](thousand-nodes.md#it-did-not-form) | Those links' packets fell from 1,400 to 960 a second each way |
| Leaders moved in circles | Beside one fast leader, any other is "very slow". As a follower it lost that mark within a second. | A leader's comparison outlasts its leadership, and counts from 85% | 60 transfers in 4 minutes became 1 to 5, in the planner's test |
| Trials found nothing faster | Sources ran at 55 to 85%, with a p99 of 48 to 62 ms at 76%, and successors at 50 to 86% | A trial needs a mean of 85%, or 90% for 0.3 s | Not measured alone |
| A fast leader gave its group to a better rank | It dipped under 40% for half a second | Its mean counts too | The two such moves had cost 2 and 9 s |
| Inventory leaders were saturated by batches | 34 of 63 ms at 600,000/s were spent there, with 230 batches a second from each order leader | From eight order groups on, a stream waits while its pipeline is full | The next table |

**Second run** (do fewer pings and transfers lower the tail, and should streams wait at 24 order groups?) and **third run** (should they at 12 and 10, and do five inventory groups help?). The streams' rule switched every 5 s.
Cells are the range of p50 and the median p99 of the seconds without a transfer's backlog, in ms.

| Machines; groups; rate | A batch per round | **Wait while batches queue** | Wait for each reply |
|---|---|---|---|
| 40; 10/1/4; 250,000/s | 27-36; 56 | 26-29; 46 | 26-30; 46 |
| 100; 12/5/6; 600,000/s | 35-49; 89 | 31-33; 62 | 31-40; 84 |
| 100; 12/3/5; 600,000/s | 26-40; 88 | 27-31; 92 | 28-31; 89 |
| 100; 24/3/10; 600,000/s | 70-166; 285 | | 35-55; 109 |

The third row's machines had fast inventory leaders. Two groups per set stay limited to ten sets: an order leader used 1.0 cores at 25,000/s and 1.2 at 50,000/s, so they save little and double the inventory leaders' batches.

**One audit failed, because it overlapped the load.** In the 12/5/6 run each generator began its shard when its own load ended, and one shard read its SKUs before the last 115,453 checkouts were acknowledged.
It reported `stock_not_conserved`, which [local runs reproduce, and the tool now reports as `not_idle`](../../bugs/tools/sharded-audit-blamed-stock-for-writes.md). That run has no valid audit of its stock. All other audits were clean.

## What failed

- **A trial only after 1 s at 90%, and no return to rank above 25%.** Five simulated fault tests failed: a leader on a slow link kept its groups for 5 s.
- **Wrong guess: order leaders are the limit at 600,000/s.** They were the busiest after transfers only.
- **A successor that committed nothing for 7 s** at 50,000/s, at a full core with 40% system and 17% steal time, is not explained. Throttled processes on one machine kept committing.
  **Fourth run:** would one order group at 60,000/s on 15 machines show it? With a later build, which gives the heap more room, three takeovers cost 1.1, 0.4 and 0.15 s. The first had 22,000 page faults in 3 s, and a flat profile.
  **In the load simulator,** a successor that is 2.3 times slower for 3 s (those 57% of its time) raises the longest wait after a power failure from 0.30 to 1.5 s if clients send directly to it.
  With relief through followers, it rises only from 0.24 to 0.34 s. So the slowdown alone does not explain the 7 s.

## Last run

**Question, written before it.** Does the release sustain 600,000/s for two minutes? It repeats 12/5/6 too, with a proper audit.

Commit a39f363c. Both audits were clean, with exactly the 86.5 and 73.5 million acknowledged orders. The median follower had 0.5% steal time, the 90th percentile 5 to 9%, and the worst 40%.

| Groups; rate; seconds | p50; p99; longest, ms | Median second's p99 | Worst ten seconds | Transfers for speed |
|---|---|--:|---|--:|
| **12/3/5; 600,000; 120** | 36; 108; 731 | 90 | 164 to 381 ms | 1 |
| 12/3/5; 400,000; 30 | 30; 61; 152 | 60 | 63 to 75 ms | 0 |
| 12/5/6; 600,000; 120 | 36; 124; 3,323 | 82 | 172 to 3,113 ms, in two backlogs | 3 |

## Where the time goes

**The limit** is eight one-way trips of 1.1 ms, the shortest that the trace shows, and two syncs of 0.7 ms: 10.2 ms. The median is 3.5 times that at 600,000/s, and 2.8 times on 40 machines at 250,000/s.
The machines used about 81 of their 200 cores, 37 of them in the nodes. Evenly spread, that cost would allow 1.5 million/s, twice the most that the first run committed.

One trace of 5 s from each full-size run, with the checkouts of one generator. At 600,000/s that was a slow one, whose p50 was 43 ms instead of the run's 36.
Cells are the means, in ms, of the typical checkouts (p45 to p55) and of the slowest 1%. The fourth column has the row's longest step by machine, at 600,000/s.

| Phase | [40 machines](forty-machines.md#ten-minutes-and-operations-under-load), 250,000/s | 100 machines, 600,000/s | Median machine; 90%; last | Limit |
|---|--:|--:|--:|--:|
| Generator, network, and the socket until a round reads it | 7.0; 6.6 | 8.2; 27.4 | 7.0; 7.6; 7.9 | 1.1 |
| From a forwarding follower to the leader, and back | 2.8; 4.3 | 4.6; 8.3 | 2.3; 3.8; 3.8 | 0 |
| Admission, key lookup and checks | 0.3; 0.3 | 0.7; 1.1 | 0.4; 0.9; 1.1 | 0 |
| The prepare waits for a batch | 4.8; 18.2 | 5.1; 11.1 | 5.3; 6.6; 6.7 | 0 |
| To the participant, and the votes back | 4.2; 6.1 | 4.9; 10.0 | 2.7; 3.8; 3.8 | 2.2 |
| The participant's round, threads and apply | 3.7; 8.4 | 2.9; 4.1 | 0.8; 1.6; 1.6 | 0 |
| The prepare's quorum; by machine, its sync | 4.0; 5.0 | 3.8; 3.8 | 0.8; 1.2; 3.9 | 2.9 |
| The decision's round, threads and apply | 0.9; 1.1 | 2.3; 7.5 | 1.1; 2.2; 2.2 | 0 |
| The decision's quorum; by machine, its sync | 3.0; 3.4 | 3.5; 5.8 | 0.8; 2.4; 3.2 | 2.9 |
| The response, and the generator | 3.8; 8.1 | 6.7; 20.8 | | 1.1 |
| **Total** | **34.5; 61** | **42.8; 100** | | **10.2** |

| At 600,000/s, % of the time | Median machine | 90% | Last |
|---|--:|--:|--:|
| The main thread computes | 18 | 32 | 49 |
| It sends | 7 | 17 | 24 |
| It waits for a round's answers | 61 | 78 | 83 |
| It waits for input | 8 | 44 | 65 |
| A log sync runs, beside that | 23 | 36 | 66 |
| The process waits for a core, in % of one | 11 | 67 | 112 |
| Steal time | 0 | 4 | 46 |

Each cell is a quantile by itself, so columns do not add up.

**The last ones.** At 600,000/s, 35% of the slowest checkouts lost most in that generator, a slower machine. The largest other causes were order leaders with more work than room: 9 to 25% idle,
with threads that waited 94 to 196% of a core behind the tunnel, a collection or each other. On 40 machines, at least 74% waited for others: their batch was held for the one inventory leader's reply. Neither trace had a fault.

## What stands in the way

- **Packets.** A leader's machine spends 0.7 of its 1.3 cores outside the node, where the tunnel runs. So shorter rounds gain nothing, and the waits for batches, about 10 ms in all, are the cheaper choice.
- **Leaders are 65 to 75% busy while followers are at 35%.** Two groups per set did not divide that, because most of it is per round. Forwarding moves work to followers, for two more hops.
- **A cold successor.** In the third run, 14 changes of an order leader at 50,000/s caused four backlogs of 2 to 9 s. Placement now makes few, but a failure still does.
- **Steal time.** A tenth of the machines lose over 5%, and every checkout passes through at least a generator, a forwarder and three leaders.
