# `PatchSKU` could not stop a sale while an order group was down

**Found by** an independent tester of the clients (a model).

**Symptom.** One of two order replica sets failed with a checkout in doubt. `PatchSKU` sent no patch for 33 s, and the other set kept selling.

**Cause.** It read the `ETag` with `GetSKU`, which waits for in-doubt transactions.

**Fix.** `availability` has the `ETag` too, and the client reads that. In the tester's case the sale then stopped.

**Not fixed.** The response to a patch is the SKU with its exact stock, which is unknown until the failed group returns. Any number could be wrong, so the applied patch gets 503,
and `PatchSKU` returns `ErrOutcomeUnknown`.

A later review found no fix within the released API. The checkout in doubt may have been acknowledged, so the patch cannot precede it. A 200 without `stock` would be read as a stock of 0 by released clients.
Waiting for the stock before the patch applies would make the 503 truthful, but no sale could then be stopped during that outage.

**Tests.** `TestAvailabilityHasETagForPatch`, `TestPatchDoesNotWaitForTransactionsInDoubt`. `e2e/testdata/knownissues/applied_patch_waits_for_stock.py` is expected to fail.

**Cost.** Two headers per `availability`, and a second read at nodes of an earlier release.
