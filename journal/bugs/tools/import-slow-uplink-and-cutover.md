# `import` failed over a slow uplink, and at a resize's cutovers

**Found by** an independent tester of the clients (a model), with `import_over_slow_uplink.py` and `import_fails_at_cutover.py`.

| Symptom | Cause | Fix |
|---|---|---|
| At 2 Mbit/s, 120,000 SKUs failed, and so did the rerun. | Eight bodies of 10,000 rows shared the link, and reached `RetryTimeout` together. | Lookups and creations start with 250 rows. Each response sizes the next request for 4 s, at most four times as large. |
| It exited with a 410 at a cutover. | The scan for similar names did not start again after `cursor_invalidated`. | It does, as `audit` does. Its visits are idempotent. |

**Rejected.** Letting progress extend an attempt beyond `RetryTimeout` only moves the limit to the node's, which is one minute per body. One request at a time would slow every fast link.

**Tests.** `TestRequestSizeFollowsThroughput` and `TestScanStartsAgainAfterCutover`, in virtual time.

**Cost.** On a fast link, about three more rounds of requests before they have their full size.

**Limit.** The scan still reads pages of 10,000 rows, each of which must arrive within 30 s.
