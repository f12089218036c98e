# A credit that waited at one inventory group kept another group's buyers undecided

**Found by** an independent tester of the core (a model). A regression of [the expiries' deadline](contended-holds-expired-late.md), 96ac97c7.

**Symptom.** Without a fault, with 2 ms between zones, bundles across two inventory groups and expiring holds, 5 to 7% of the holds took over 1 s. With 10 ms or with 200 customers, some got 503.

**Cause.** An expiry was reserved at once where the queue had drained, and waited up to 700 ms at its other group. No later buyer of the first SKU could be declined meanwhile, and the bundles among them kept the other queue from draining.
A release or a refund did the same while it held the earlier groups.

**Fix.** A credit with several inventory groups waits in no queue. With [read points](../../decisions/commit/read-points.md) that delays no waiting debit. It uses `Prepare.HasPriority`, and so needs cluster version 2.

The simulator, 500 holds/s, a fifth of the granted ones released, three seeds:

| Option | `LinkDelay` 2 ms: p99, ms | The same with 200 customers | 7 ms: p99; slowest release |
|---|---|---|---|
| Read points alone | 643 to 728 | 973 to 1,394 | 1,018 to 1,872; 2,090 |
| Such expiries pass | 251 to 259 | 239 to 384 | 663 to 696; 1,134 |
| **All such credits pass** | 195 to 225 | 213 to 310 | 593 to 711; 704 |

On real processes with three cores, the tester's load at 400 holds/s and 200 customers had 1,050 holds over 1 s, 9 late expiries and two 503s before, and none with this fix and the later ones, once each.
While builds used the same cores, it still had 1,144 holds over 1 s and two late expiries.

**Test.** `TestCreditsAcrossGroupsWaitInNoQueue` (sim).

**Cost.** Three bytes in the prepares of such a refund or release. These credits are not batched, so most buyers of their SKUs wait two generations.
