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

**Last run.** Does the release sustain 600,000/s for two minutes? It repeats 12/5/6 too, with a proper audit.
