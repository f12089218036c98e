# A sale on forty machines

**Question, written before the run.** With 67b5aa4f, an independent tester (a model) found a p99 of 1.1 to 1.7 s and waits of 5 s when 40 machines lost a zone at 100,000 carts/s of [a sale](sale-in-zone-failure.md).
Without a fault, unrouted retail traffic had 2.1 times the p99 of routed checkouts. One machine cannot show either, since packets cost little on loopback and 40 nodes would share its cores.

1. Does the cut still leave a wait of 1 s?
2. Is the unrouted p99 at most 1.3 times the routed one? If not, in which phases is the difference?

The smallest cluster for that is the tester's: 30 order and 10 payment machines of 2 cores, and four generators of 4 cores.
