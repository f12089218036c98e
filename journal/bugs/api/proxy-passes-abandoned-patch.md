# A paused proxy forwarded an abandoned patch

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** a developer (a model) who tried [the node's fix](patch-passes-later-patch.md) through HAProxy. With the proxy paused for 1 s and
3,000 checkouts/s from the same HTTP/2 client, the abandoned patch replaced a later one in 3 of 3 rounds. A paused node did not show it.

**Cause.** HAProxy answers the node's probe itself, while the client's reset is still unread behind other requests.

**Fix.** The health checks record the time, so a gap of 400 ms reveals a pause. For 5 s after one, a patch without an `ETag` gets 503 (0 of 6 rounds showed the bug).
A patch also has its own connection to the node, so its cancellation waits behind nothing.

**Without a pause.** An independent tester of the clients (a model) found the same loss for HTTP/1.1 patches that were closed in the accept queue of a full
proxy: HAProxy forwarded them before it noticed the FIN. The second hop now returns each patch's first attempt after 20 ms, and the first hop resends it only if its client
remains. Without those 20 ms, up to 4 of 50 still passed.

**Failed attempts.** `inspect-delay` does not delay a complete request. A tarpit of 500 ms left 1 of 6 rounds, and would time out clients with a short timeout.

**Limit.** HAProxy cannot probe its client. If the network between the two fails and loses the reset, only `If-Match` orders the patch.

**Tests.** `TestUnconditionalPatchIsRefusedAfterPauseOfProxy`, `TestPatchThatWasClosedInAcceptQueueIsNotForwarded`.

**Cost.** 20 ms per patch, and 503 for patches without an `ETag` for 5 s after a pause.
That 503 is a known issue, since the proxy cannot tell a waiting client from one whose reset it has not read. `e2e/testdata/knownissues/proxy_refuses_valid_patch.py` is expected to fail.
