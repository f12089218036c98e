# `PatchSKU` waited 10 s at a paused node (U60)

- **Found by** a model that read [the decision on `If-Match`](../../decisions/api/patch-requires-if-match.md#resending).
- **Symptom:** a patch at a paused follower, or at a leader that only the client cannot reach, waited for `BulkAttemptTimeout`.
- **Cause:** leaving the node discards the only response that can tell whether the patch applied, so the client stayed.
- **Fix:** it stays, and also sends a second copy to another node once the first one is silent. `If-Match` lets at most one apply, so the first success is the result. A 412 counts only if both copies get it.
- **Also at a former leader.** The client used to leave one after 100 ms. An independent tester (a model) saw `ErrOutcomeUnknown` in 5 of 7 planned stops: that node had forwarded the patch, so the retry got 412. It is now hedged too (`TestPatchKeepsResponseOfFormerLeader`).
  A former leader that is also silent is still left: staying made patches wait 10 s at a paused leader, as the next tester (a model) found.
  That fix missed HTTP/1.1, which pings only a node with eight exchanges: a third tester (a model) counted 3 to 8 calls over 5 s per pause. Three seconds without any answer now count as silence (`TestPatchLeavesUnresponsiveFormerLeaderWithoutPings`).
- **Rejected:** leaving after a longer silence. That again makes a patch unknown whenever its first copy or another patch has applied.
- **Test:** `TestPatchAtPausedNodeIsAlsoSentToAnother`, with servers of the test's own.
- **Cost:** a goroutine per patch. If the second copy gets 412, the call still waits for the first.

**Not fixed.** A distant client can get 412 until `RetryTimeout` beside one that patches the same SKU more often than once per round trip. That is inherent in a compare-and-swap.
The leases at the leader that once prevented it needed the probes that `If-Match` replaced, and were not built again.
`TestPatchBesideFrequentPatcherGets412AsExpected` shows it, with a server at which another patch always intervenes.
