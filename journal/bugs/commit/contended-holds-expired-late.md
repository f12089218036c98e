# Holds of several sold-out SKUs expired late

**Found by** an independent tester of the core (a model).

**Symptom.** Without a fault, with four inventory groups and 30 ms between zones, 5 to 9% of the holds expired up to 4.5 s late.

**Cause.** An expiry queued behind the buyers like any credit, aborted if it held a later group, and then waited in each group's queue in turn.

**Fix.** An expiry prepares all groups at once, and says how long it may wait: until 700 ms after `expires_at`, less two vote latencies. When that time ends for one, the queue reserves all its expiries together.
Such a wait ends by itself, so it needs no order of groups.

The simulator's test has 2,500 requests for holds:

| Option | Late expiries | Requests without an outcome in 5 s |
|---|---|---|
| Before | 188 of 1,066 | 1 |
| A retry passes the queues once it is 500 ms late | 187 of 1,044 | 10 |
| A retry passes them if waiting could make it late | 106 of 1,400 | 202 |
| **A deadline in the queue** (three seeds) | 0 of 1,056 to 1,196 | 43, 0, 0 |

Passing at once failed twice over. First attempts still waited too long, and a debit can be declined only while no credit is reserved, which the passing credits prevented.

**Test.** `TestHoldsOfSeveralSoldOutSKUsExpireOnTime` (sim).

**Cost.** On slow links with continuous expiries, more buyers of a sold-out SKU get 503 instead of a decline; [a later fix](expiries-starved-declines.md) removes that for holds of one SKU. Where two vote latencies reach 700 ms, expiries pass at once. It needs cluster version 2.
