# Through HAProxy, a checkout that committed got 421

**Found by** an independent tester of earlier testers' leads (a model).

**Symptom.** During a move, a node of the new cluster had an address from the proxy's file. A slow checkout was resent there, and the Go client reported `*APIError`, which means that nothing is stored.

**Cause.** 421 was missing from [the refusals that say nothing about earlier copies](proxy-refuses-committed-writes.md).

**Fix.** A resent write gets 503 instead.

**Test.** `TestMisdirectedCopyOfResentWriteIsUnknown`.

**Cost.** One more attempt by the client.
