# The limit on held memory closed the wrong connections

**Found by** independent testers of the HTTP server and of the operator's tools (models).

| Symptom | Cause | Fix |
|---|---|---|
| A node's only client was closed at 16 MiB of responses, not 128 MiB | Each event loop enforced an eighth of the limit | A loop over its share sums all loops, and closes connections only if the node is over the limit |
| 800 connections without a token got a storefront's connection closed | The largest holder went first, whatever it was | Connections without a token have their own 32 MiB |

**Cost.** A node can hold 32 MiB more. A loop under its share does not look at the others, so the total can exceed the limit until the next sweep, for about a second.

**Tests.** `TestConnectionMayHoldMoreThanItsLoopsShare`, `TestConnectionsWithoutTokenEvictOnlyEachOther`.
