# A distant client's patch lost every race

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** an independent tester of the [probe of a patch's client](patch-after-lost-fin.md) (a model), which caused all three.

| Symptom | Cause | Fix |
|---|---|---|
| With a round trip of 150 ms, a patch always got 503 beside ten local patches a second | The probe lies between the read of the version and the conditional write | The read takes a lease at the SKU's leader, for which other patches' reads wait. A patch that loses anyway asks for twice the time that it took. |
| Node's `fetch` failed with 16 concurrent patches | After nine conflicts the probe became a `100 Continue`, which it refuses | Leases avoid the conflicts, and a tenth gives 503 |
| Through HAProxy, a patch over 31 KiB got 503 | The proxy returns each first attempt, and cannot resend that much | Bodies over 8 KiB skip that step, [if they have an `ETag`](large-patch-skipped-proxy-barrier.md) |

**Rejected.** Writing without a new probe if the patched fields are unchanged: a later patch may have set them to the same values.

**Cost.** One SKU's patches run one at a time. One whose client has vanished delays the next by its lease. A tester (a model) measured about 25 keep-alive HTTP/1.1 patches a second per SKU.
With 150 such clients for 15 s, 326 of 715 and 346 of 716 patches got 503 (37 of 4,823 without leases).

**Tests.** `TestDistantPatchSucceedsBesideFrequentPatches`, `TestLeasesServeOnePatchOfEachSKUAtATime`, `TestProbesLeaveHTTP1ResponseValid`, `TestPatchThatExceedsTheBufferIsForwarded`.
