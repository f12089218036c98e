# The probe of delayed writes failed batches on a slow link

**Found by** an independent tester of the clients (a model). [The probe](../backup/abandoned-write-after-pause.md) had caused it.

**Symptom.** At 10 Mbit/s, 5,509 of 20,000 checkouts of one `CheckoutBatch` ended with `ErrOutcomeUnknown`.

**Cause.** A write was dated by its head, so a slow body counted as a wait. The answer to the `PING` followed the client's other uploads, and took over 5 s.

**Fix.** A write is dated by its last input, unless its head had waited, or its connection has since had no input read for 500 ms. The tester's case then had no failure.

**Rejected.** Dating every write by its last input would miss a pause or an outage during the upload. A longer wait for the answer would outlast the client's timeout.

**Test.** `TestUploadIsProbedOnlyAfterStall`.

**Cost.** A client that leaves during a steady upload is not probed, so its departure is [seen only after its queued input](../commit/decline-after-disconnect.md).

## After a stall (U61)

**Found by** a model that read this file. The uploads in progress at a stall are probed, and got 503 if the answer was queued behind 5 s of further uploads.

**Fix.** The 5 s start at the connection's last read of 512 bytes or more, at most 60 s after the `PING`. The write still starts only after the answer, so nothing new can be declined.
The Go client's timeout of a batch also follows its uploads, and a client that gives up resets the stream. `TestProbeTimesOutOnlyAfterUploadsAheadOfItsAnswer` fails without it.

**Not fixed.** A client that disconnects during a steady upload is still not probed. Its close follows its queued bytes, so only a round trip through that queue could show it,
and each batch on a slow link would wait for that. No such probe was built.
`TestDeclineAfterSteadyUploadNeedsNoProofOfClientAsExpected` shows that neither the write nor its decline waits for the client. Its connection stands for the link's queue.
