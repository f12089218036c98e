# One client that stopped reading blocked other clients' lists

**Found by** an independent tester of the clients (a model). Feed requests through HAProxy got no answer while an exporter was paused.

**Cause.** HAProxy 2.6 stops reading a shared HTTP/2 connection while one stream's buffer is full.

**Fix.** Requests that are sent once, which include every long response, use HTTP/1.1 backends. With `--single-hop`, batches take the second hop, whose socket absorbs the response.

**Cost.** One connection to a node per such request in progress, and one more backend per group.

**Test.** `TestClientThatStopsReadingBlocksNoOtherClient`. Its first version passed without the fix, because HAProxy's threads have separate connections.
