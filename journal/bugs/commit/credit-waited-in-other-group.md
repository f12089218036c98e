# A credit that waited at one inventory group kept another group's buyers undecided

**Found by** an independent tester of the core (a model). A regression of [the expiries' deadline](contended-holds-expired-late.md), 96ac97c7.

**Symptom.** Without a fault, with 2 ms between zones, bundles across two inventory groups and expiring holds, 5 to 7% of the holds took over 1 s. With 10 ms or with 200 customers, some got 503.

**Cause.** An expiry was reserved at once where the queue had drained, and waited up to 700 ms at its other group. No later buyer of the first SKU could be declined meanwhile, and the bundles among them kept the other queue from draining.

**Fix.** An expiry with several groups waits for at most six vote latencies, in which a queue that depends on no other one drains. The 700 ms remain for slow links.

The simulator, two seeds. The first three loads are 500 holds/s over two inventory groups, and the last is `runShoppers` with four.

| Option | `LinkDelay` 2 ms: p99, ms | The same with 200 customers | 7 ms | 20 ms: holds without an outcome |
|---|---|---|---|---|
| Before | 590, 1,103 | 743, 1,238 | 691, 987 | 91, 30 |
| Such expiries pass at once | 183, 179 | 223, 234 | 1,232, 944 | 20, 18 |
| On fast links they wait as other credits, in the groups' order | 166, 210 | 203, 191 | 691, 987 | 91, 30 |
| They wait 12 vote latencies | 241, 183 | 284, 278 | 938, 1,613 | 91, 30 |
| **6 vote latencies** | 191, 280 | 213, 219 | 815, 880 | 30, 22 |

A first fix let every credit with several groups pass at once. It relied on the [read points](read-point-declined-falsely.md), and went with them.

**Test.** `TestExpiriesAcrossGroupsDelayNoBuyerOnFastLinks` (sim).

**Open.** It gains nothing at 7 ms, about 10 ms between zones, and at 20 ms some holds still get 503.
