# Concurrent batches timed out behind each other's responses

**Found by** an independent tester of [the fix that caused it](../client/large-batch-on-slow-link.md) (a model).

**Symptom.** Eight goroutines sent batches of 500 checkouts over a link of 1 Mbit/s. 971 and 774 of 12,000 checkouts ended unknown, in over 70 s.

**Cause.** Only a transfer's own frames restarted its timeout. A response that waited behind others showed no progress, so its batch was resent, and the abandoned response still crossed the link.

**Fix.** At the timeout, the client sends a `PING`, and the transfer fails only if the acknowledgment arrives before any part of its response, or nothing arrives for half the timeout. The same run has no failure and takes 30 s.

**Cost.** An unanswered transfer is retried a round trip and a sweep later, or up to half a timeout later if its connection has just fallen silent.

**Tests.** `TestTransferWaitsForResponsesAheadOfItsOwn`. `TestTransferTimesOutBesideOtherTransfers` covers the opposite case.
