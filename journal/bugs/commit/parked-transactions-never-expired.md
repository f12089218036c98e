# One retried key kept all later parked transactions

**Found by** independent testers of transactions and of the server (models).

**Symptom.** During an outage the order leader's heap grew, and healthy requests got 429, as long as one client retried one key.

**Cause.** Only the head of the parked queue could expire, and each retry extended its deadline. The retries' own waiters never expired either.

**Fix.** The sweep visits every parked transaction, and each new duplicate removes the expired ones. They are answered with `Expired`, so
a gateway whose client still waits sends another copy.

**Test.** `TestRetriedKeyKeepsNoAbandonedRequests` (sim).

**Cost.** One pass over the parked transactions every 10 ms during an outage.
