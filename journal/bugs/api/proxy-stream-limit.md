# `--max-connections` also limited requests

**Found by** an independent tester of the clients (a model): four HTTP/2 connections got 503 from a proxy with a limit of 100.

**Cause.** Each request takes a connection of the second hop, which had the same limit, and a refused connection was not retried.

**Fix.** That hop's limit is at least 4,000, and further requests queue. **Cost:** at least 8,000 file descriptors. **Test:** `TestConnectionLimitDoesNotLimitStreams`.
