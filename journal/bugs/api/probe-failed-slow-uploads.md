# The probe of delayed writes failed batches on a slow link

**Found by** an independent tester of the clients (a model). [The probe](../backup/abandoned-write-after-pause.md) had caused it.

**Symptom.** At 10 Mbit/s, 5,509 of 20,000 checkouts of one `CheckoutBatch` ended with `ErrOutcomeUnknown`.

**Cause.** A write was dated by its head, so a slow body counted as a wait. The answer to the `PING` followed the client's other uploads, and took over 5 s.

**Fix.** A write is dated by its last input, unless its head had waited, or its connection has since had no input read for 500 ms. The tester's case then had no failure.

**Rejected.** Dating every write by its last input would miss a pause or an outage during the upload. A longer wait for the answer would outlast the client's timeout.

**Test.** `TestUploadIsProbedOnlyAfterStall`.

**Cost.** A client that leaves during a steady upload is not probed, so its departure is [seen only after its queued input](../commit/decline-after-disconnect.md). After a stall on a slow link, the uploads in progress can still get 503.
