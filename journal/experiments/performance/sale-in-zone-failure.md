# A sale during the loss of a zone

**Problem.** The published figures are of the standard workload from a routing client. A sale has holds, cards, refunds, sell-outs and unrouted clients, and collapsed when a zone was lost.

- Data: `--accounts 3000000 --sellout-skus 20 --sellout-stock 20000`
- Traffic: `--random-nodes --cards 0.5 --unfunded 0.03 --refunds 0.02 --partial-refunds 0.5 --duplicates 0.05 --reads 1 --holds 0.3 --abandoned-holds 0.3 --hold-ttl 10s`
- Ten nodes with one core each and `GOMAXPROCS=1`, 2 ms between zones. Zone a, with two nodes of each database, is paused for 15 s.

## Before

4b6847b0 on a development machine, which is slower than the quiet one: there, this build and release 67b5aa4f both collapse at 50,000 carts/s (single runs, waits of 14 s), and this build at 40,000/s once holds expire.
So the table is of 36,000/s, the highest rate that held. It is one trace of 8 s during the pause, with 1% steal time. Cells are means in ms.

| Phase | Typical (p45 to p55) | Slowest 1% | By node: half, 90%, the last | Limit |
|---|--:|--:|---|--:|
| Client's queue and socket | 9.9 | 11.9 | 6.5, 12.3, 12.3 | 0 |
| Gateway and forwarding | 3.9 | 8.6 | 3.6, 7.1, 7.1 | 1 |
| Admission and key lookup | 0.4 | 0.9 | 0.5, 0.5, 0.5 | 0 |
| Earlier stages and attempts | 1.0 | 52.7 | 4.7, 4.8, 4.8 | 0 |
| Prepare: waits for rounds | 8.5 | 8.8 | 7.7, 9.2, 9.2 | 0 |
| Prepare: to the participant, its members, and back | 14.8 | 24.3 | 11.2, 19.1, 19.1 | 4 |
| Prepare: the log | 6.9 | 16.3 | 2.6, 9.2, 9.2 | 0.4 |
| **Queues for stock, checks, the customer's order** | 1.1 | **221.0** | 15.2, 16.8, 16.8 | 0 |
| Decision: wait for a round | 4.4 | 4.3 | 4.0, 4.3, 4.3 | 0 |
| Decision: to the members and back | 11.1 | 19.5 | 11.6, 12.8, 12.8 | 2 |
| Decision: the log | 6.0 | 9.2 | 6.1, 7.1, 7.1 | 0.4 |
| Apply and witness | 3.4 | 18.4 | 4.7, 5.1, 5.1 | 0 |
| Response | 5.5 | 6.1 | 5.7, 5.9, 5.9 | 1 |
| **Total** | **76.8** | **401.9** | | **8.8** |

The limit is two quorums across zones with a sync of 0.4 ms each, a forwarding hop, and a hop to the participant and back. A decline needs a third quorum.

| Node | Leads | Computes, % | Sends, % | Waits for answers, % | In a log sync, % |
|---|---|--:|--:|--:|--:|
| order-2 | Inventory | 37 | 9 | 53 | 17 |
| order-3 | Two order groups | 71 | 11 | 19 | 47 |
| order-5 | Two order groups | 73 | 11 | 16 | 53 |
| Payment nodes | One or two groups | 28 to 35 | 13 to 14 | 46 to 53 | 25 to 30 |

- **The machines are busy, and unevenly.** Two order nodes spend 24 µs per cart, and the third 15. At 120,000/s each has 8.3 µs. With three replicas left, every quorum waits for the two busy ones, so each of about twenty hops costs 3 to 5 ms.
- **The last carts wait for stock.** 92% of the slowest 1% lost most between their votes and their decision. Expiries and refunds keep returning units of the sold-out SKUs, and each makes the carts of that SKU queue.
- **A backlog makes work.** At 40,000/s, scans of all waiting items took 12% of the order nodes' time: the participant's queues 5%, the gateway's calls 4%, the scheduler's transactions 4%.
- The rest of that profile: system calls 16%, applying entries 19%, reads and expiry scans in the store 11%, checkpoints 4%, allocation 5%.

## After

285b82f8 on the same machine, at the same rate, with 0.8% steal time. The machine was faster by then: a repetition of 4b6847b0 just afterwards had a p50 of 51 ms and a p99 of 209 ms in its trace, against 31 and 116 here.

| Phase | Typical (p45 to p55) | Slowest 1% | By node: half, 90%, the last | Limit |
|---|--:|--:|---|--:|
| Client's queue and socket | 4.6 | 8.3 | 3.2, 7.3, 7.3 | 0 |
| Gateway and forwarding | 1.8 | 4.5 | 1.5, 3.7, 3.7 | 1 |
| Admission and key lookup | 0.1 | 0.1 | 0.1, 0.1, 0.1 | 0 |
| Earlier stages and attempts | 0.1 | 12.7 | 1.6, 1.9, 1.9 | 0 |
| Prepare: waits for rounds | 4.8 | 6.5 | 4.8, 8.7, 8.7 | 0 |
| Prepare: to the participant, its members, and back | 6.9 | 8.2 | 6.9, 10.8, 10.8 | 4 |
| Prepare: the log | 1.0 | 1.3 | 1.1, 2.9, 2.9 | 0.4 |
| **Queues for stock, checks, the customer's order** | 0.1 | **62.6** | 4.5, 4.5, 4.5 | 0 |
| Decision: wait for a round | 2.3 | 4.7 | 2.8, 2.9, 2.9 | 0 |
| Decision: to the members and back | 4.4 | 5.7 | 4.2, 4.5, 4.5 | 2 |
| Decision: the log | 1.1 | 1.3 | 1.1, 1.2, 1.2 | 0.4 |
| Apply and witness | 1.7 | 7.5 | 2.2, 2.6, 2.6 | 0 |
| Response | 2.0 | 2.5 | 1.9, 2.2, 2.2 | 1 |
| **Total** | **30.9** | **125.9** | | **8.8** |

| Node | Leads | Computes, % | Sends, % | Waits for answers, % | In a log sync, % |
|---|---|--:|--:|--:|--:|
| order-2 | Inventory | 38 | 12 | 49 | 18 |
| order-3, order-5 | Two order groups each | 59, 61 | 14 | 27, 25 | 28, 27 |
| Payment nodes | One or two groups | 30 to 37 | 16 to 17 | 45 to 50 | 35 to 37 |

The slowest carts still wait for stock, now for two generations of reservations. An audited run at 60,000/s had no error, a p99 of 109 to 213 ms in most later seconds of the pause, and a longest wait of 3.2 s at the failover.

The changes, each with its own figures: [batches of expiries](../../decisions/performance/expiry-batches.md), [Raft between steps](../../decisions/performance/raft-between-steps.md),
[goodput](../../decisions/performance/goodput-above-capacity.md), [leaders and snapshots](../../decisions/performance/leaders-at-zone-failure.md), [holds](cost-of-holds-in-a-sale.md),
[the gateway and the client](gateway-and-client-in-a-sale.md), and [the store](written-bytes.md). The compiler's profile now includes a sale, which was not timed by itself.

## On the quiet machine

The goal is 120,000 carts/s, or 50,000/s over HTTP/1.1, with no wait of 1 s, and a p99 of 100 ms in every second from 3 s after the pause and after the return. **Both are missed.**
Runs last 45 s, are unaudited, and have at most 0.2% steal time. Cells are p50; p99; longest wait; the worst later second's p99, in ms. Each pair of columns alternated on one host.

| Carts/s | 67b5aa4f | 89881e7f |
|---|---|---|
| 60,000, the host's first runs | 40; 434; 1,838; 975 | 28; 112; 674; 139 |
| 85,000 | 170; 20,185; 36,243; 32,244, with 82,073 errors | 36; 287; 1,416; 340 |
| | 207; 16,646; 29,658; 17,564, with 63,473 errors | 33; 215; 1,237; 254 |
| | 162; 17,302; 27,346; 18,612 | 34; 348; 1,786; 320 |
| 50,000 over HTTP/1.1 | 116; 2,753; 6,297; 3,670 | 36; 236; 1,039; 631 |
| | 262; 7,274; 14,687; 10,879 | 32; 174; 879; 158 |
| | 49; 504; 2,509; 590 | 38; 231; 862; 385 |

Single runs on other hosts of that type:

| Build | Carts/s | Result |
|---|---|---|
| 67b5aa4f; 9c15dffe, before this work | 45,000 | 28; 128; 823; 160, and 27; 120; 862; 143 |
| | 60,000 | 31; 287; 1,460; 184, and 32; 215; 1,339; 231 |
| | 75,000 | Waits of 23 and 19 s |
| c5467e0d | 45,000 | **24; 81; 603; 91, which meets the limits** |
| 1ea8c281 | 60,000; 75,000; 90,000 | 27; 110; 794; 162, then 31; 160; 898; 178, then 41; 217; 1,076; 307 |
| | 35,000; 50,000 over HTTP/1.1 | 25; 94; 670; 107, then 33; 166; 945; 213 |
| 844b81a2 | 105,000; 120,000 | Waits of 23 and 28 s; 168,188 errors at the higher rate |
| c5467e0d | 95,000 | Waits of 53 s, with 17.6% steal time. With eight order groups, 35 s and 451,794 errors; with five, 9 s. |

## What stands in the way

**The rate: CPU time.** Three order nodes hold 85,000 to 90,000 carts/s, at about 11 µs per cart on the two busy ones. The goal needs 8.3 µs at full load, and about 7 to drain the failover's backlog within 1 s.
No part is large enough. This is `perf` of the development machine at 60,000/s during the pause, in % of a core:

| Part | Inventory leader | Order leaders |
|---|--:|--:|
| Idle | 44 | 14 |
| The coordinator: intake, votes, liveness checks, expiries and answers | 1 | 23 to 25 |
| System calls and interrupts, without reads of files | 14 | 16 |
| Reads, with their files | 1 | 7 |
| Checkpoints and merges | 7 | 8 |
| Applying records and inventory's batches | 12 | 6 |
| HTTP and the gateway | 8 | 7 |
| Raft, the log, the transport and the loop | 7 | 8 |
| Allocation, collection and the runtime | 3 | 5 to 6 |
| TLS and compression | 3 | 4 |

A perfect balance of the three would give about a sixth, and more groups cost what they balance.

**The p99: returning units.** It is three to four times the p50 even at 45,000/s, because a cart of a sold-out SKU waits for two generations of three quorums each. So 100 ms needs a p50 near 25 ms.
[The designs that remove a generation](../../decisions/performance/expiry-batches.md#designs-that-would-remove-a-generation) break a guarantee or are a new protocol.

**A wrong guess: the collector.** It stalls a single core for 25 ms every 2 s. With a heap of 700 MiB it ran every 13 to 25 s instead, and in two concurrent pairs with 4 to 5% steal time the median second's p99 was 186 and 85 ms, against 193 and 81.
