# A sale on forty machines

**Question, written before the run.** With 67b5aa4f, an independent tester (a model) found a p99 of 1.1 to 1.7 s and waits of 5 s when 40 machines lost a zone at 100,000 carts/s of [a sale](sale-in-zone-failure.md).
Without a fault, unrouted retail traffic had 2.1 times the p99 of routed checkouts. One machine cannot show either, since packets cost little on loopback and 40 nodes would share its cores.

1. Does the cut still leave a wait of 1 s?
2. Is the unrouted p99 at most 1.3 times the routed one? If not, in which phases is the difference?

The smallest cluster for that is the tester's: 30 order and 10 payment machines of 2 cores, and four generators of 4 cores.

## Three clusters

**Neither goal is met.** Each cluster first ran the sale on new data, for 45 s with zone a cut off for 15 s. It then ran routed and retail traffic at 50,000/s twice each, alternately, for 12 s.
No request failed, and the audits were clean, with 3.9 million orders each. The tester's SKUs had sold out in earlier runs, so its sale had few returning units, and is not comparable.

The network is a tunnel on the machines' own cores, whose speeds differ by up to two times. The median follower lost 0.1 to 0.65 of its 2 cores to steal time, and the worst up to 1.3, so no timing here decides anything by itself.

| Build | Sale: p50; p99; longest, ms | Routed p99 | Retail p99 | Ratio | A follower's TCP segments/s: routed; retail |
|---|---|---|---|---|---|
| 49ff96a3 | 143; 5,505; 11,938 | 44, 51 | 203, 287 | 4.6, 5.6 | 3,800; 24,800 |
| 46228281, with [fewer relayed packets](../../decisions/performance/relay-packets.md) | 270; 20,972; 34,643 | 71, 76 | 129, 160 | 1.8, 2.1 | 3,700; 30,000 |
| 89881e7f | 315; 14,942; 29,759 | 73, 137 | 225, 303 | 3.1, 2.2 | 3,000 to 3,400; 19,000 to 23,000 |

The first cluster's traces, as means in ms of the typical checkout and of the slowest 1%:

| Phase | Routed | Retail | Sale, before the cut |
|---|--:|--:|--:|
| Forwarding and the response | 0.4; 5.3 | 12.3; 107.6 | 19.4; 37.8 |
| Waits for rounds | 2.9; 9.6 | 18.2; 22.7 | 16.3; 29.9 |
| Hops between the leaders and their members | 7.2; 10.2 | 19.1; 88.4 | 26.2; 43.0 |
| Logs | 1.3; 1.4 | 4.3; 3.9 | 4.4; 3.8 |
| Queues for stock, and earlier attempts | 0.0; 0.1 | 0.2; 26.5 | 0.7; 216.5 |
| Applies, the witness, and the rest | 4.4; 17.6 | 11.8; 52.9 | 11.6; 46.4 |
| **Total** | **16.2; 44.2** | **65.9; 302.0** | **78.6; 377.4** |

The later two sales overloaded at second 10, when the holds began to expire, which was before the cut. Elections after the cut took 0.3 to 0.9 s.

## Four builds on one cluster

**Question.** Were the later builds worse, or their machines? One cluster ran the sale without a fault, for 19 s on new data, in the order 4, 1, 3, 2, 4, 2, 3, 1 of these rows. Requests had a timeout of 4 s, and nothing was audited.

| Build | p50, ms | p99, ms | Unanswered | Retries, thousands | Late expiries |
|---|---|---|---|---|---|
| 67b5aa4f | 126, 184 | 2,130, 4,588 | 491, 278,908 | 181, 372 | 113, 2,052 |
| 49ff96a3 | 123, 126 | 532, 487 | 0, 0 | 22, 15 | 0, 0 |
| 89881e7f without the changes to relays | 125, 129 | 573, 606 | 0, 0 | 26, 38 | 0, 0 |
| 89881e7f | 99, 150 | 340, 2,032 | 0, 1,955 | 1, 196 | 0, 0 |

All runs of the new builds beat both of the release's in p99. The relays' changes had the best run and the worst of them, so they are not shown to help or to harm.

## What stands in the way

- **Packets.** An order leader exchanges 55,000 segments per second, and the inventory leader 60,000. Their processes take 0.5 cores, the kernel and the tunnel 0.75, and steal time 0.25, of 2.
  So 100,000 unrouted carts/s is the capacity of these machines before any fault. Clients' own connections carry about 7,000 of a follower's segments; [the rest](../../decisions/performance/relay-packets.md#what-they-carry) is forwarding, liveness checks and acknowledgements.
- **The slowest machine.** Without a zone, every commit of a set needs each of its three survivors, and a sold-out SKU [waits for the slowest order group](../../decisions/performance/expiry-batches.md#one-slow-coordinator).
- **An overload outlasts its cause.** At that utilization the retries drain slowly, and the same carts wait until the load ends.
