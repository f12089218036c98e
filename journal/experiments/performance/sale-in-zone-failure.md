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
