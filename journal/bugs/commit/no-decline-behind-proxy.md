# Behind HAProxy, declines got 503 on slow links

**Found by** an independent tester of the commit protocol (a model). [Confirmations](decline-after-disconnect.md) had caused it.

**Symptom.** With `--single-hop` and 70 ms links, sold-out carts got 503 at every retry, while other carts committed. With two hops and 300 ms links, most got 503 after 12 s.

**Cause.** Only a request that outlasted the votes could confirm a decline, and the proxy replaces each request after 250 ms.

**Fix.** A vote has a version of its cause, which changes with the row's credits or patches and with the participant's leader. The coordinator remembers an unconfirmed decline, and asks
the gateway of any later copy whether it waits. If an attempt that starts after that confirmation gets the same version, the cause held during that copy, and the decline is stored
(`coordinator/unstoreddeclines.go`). A purchase limit also requires that the customer has had no refund meanwhile.

**Rejected.** Two equal votes without a version say nothing about the time between them. A longer timeout at the proxy would slow failovers and only move the threshold.

**Tests.** `TestRequestsShorterThanVotesStoreDecline`, `TestInterruptedCauseStoresNoDeclineForShortRequests` (sim).

**Not covered.** One request must still outlast the votes if the row gets [a large credit](no-decline-during-credits.md) or a patch between every two attempts, for a refund without a charge, and a queued cart's purchase limit.

**Cost.** Up to 10 bytes in votes that have a detail (peer protocol 6), 32 KiB per participant replica, and up to 65,536 entries per coordinator. Such a decline takes two or three rounds of votes:
1.5 s in the first case above and 7.8 s in the second, where commits take 0.5 s and 2.5 s.
