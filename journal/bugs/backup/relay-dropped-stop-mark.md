# A relayed read lost the mark of stopped writes

Superseded by [A move retires the old cluster](../../decisions/backup/retiring-the-old-cluster.md).

- **Found by** an independent tester of the operator's tools (a model), who tried to break [the fix of stale routes](../client/client-read-old-cluster.md).
- **Symptom:** under load through 14 gateways, most routed reads of a stopped cluster got 200 instead of 421.
- **Cause:** a responder encoded only its own group's mode, and a relay has none.
- **Fix:** it also passes on the mark of the response that it relays.
- **Test:** `TestRelayedReadIsMarkedWhileWritesAreStopped` (sim).
- **Cost:** none.
