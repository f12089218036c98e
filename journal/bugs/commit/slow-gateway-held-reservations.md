# A slow gateway kept stock reserved

**Found by** an independent tester of the commit protocol (a model). [Confirmations](decline-after-disconnect.md) had caused it.

**Symptom.** A gateway with a delay of 600 ms sent batches of a declined and a valid cart of one customer. Reads of the valid cart's SKU took 560 ms at healthy nodes.

**Cause.** The valid cart waited for the decline's confirmation with its reservations.

**Fix.** After 50 ms, or the latency of its votes if that is longer, the leader aborts such a cart at its participants. It keeps its position and can still be declined, but it is retried instead of committed.

**Rejected.** Letting the commit pass the decline would change the customer's order in the log. Retrying at once would cost one round trip for each cart that exceeds a purchase limit.

**Test.** `TestUnconfirmedDeclineReleasesSuccessorsReservations` (sim).

**Cost.** The valid cart needs new votes. From its third attempt on it keeps its reservations, so that its customer's continuous declines cannot starve it.
