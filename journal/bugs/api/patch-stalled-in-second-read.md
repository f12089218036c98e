# A patch that stalled in its second read overwrote a later one

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** a developer (a model), as a lead from reading [the fix of a stalled write](stalled-patch-repeated.md). Another developer (a model) reproduced it on real processes.

**Symptom.** A `PATCH` without an `ETag` conflicted at once, and its node then delayed messages by 800 ms. Its client gave up after 500 ms with the connection still open, as behind a proxy
that hides the departure, and set another price elsewhere. The first price returned in 5 of 5 rounds, and in none if the connection was closed.

**Cause.** Only the time from a read to its conflict counted as a stall. The next read could take seconds, and return the later patch's version.

**Fix.** The 400 ms now last until the next read returns. Its wait for other patches' leases does not count, and the leader reports that wait in its response. The script then passed 5 of 5 rounds.

| Rejected | Why |
|---|---|
| Counting the wait for leases | Beside about ten other patches of the SKU, every conflict would end in 503. |
| Serving a repeated read first, so that its wait is short | It would always follow a first attempt whose lease expires before its write, and conflict again. |
| The same limit for the first read | Every patch would fail in a slow failover. Limiting it to SKUs with a recent patch would still refuse pipelined patches, whose age includes the wait for those before them. |

**Regression.** [Patches got 503 beside a full queue of leases](patch-refused-by-full-lease-queue.md).

**Remaining.** A delay before the first read or in the queue of leases is [the known limit of proxies](proxy-passes-abandoned-patch.md).

**Tests.** `TestPatchIsNotRepeatedAfterStalledRead`, `TestLeaseReportsQueueTimeSinceFirstCopy`.

**Cost.** One optional field in a response of peer protocol 6. A patch that conflicts just before a failover can get 503.
