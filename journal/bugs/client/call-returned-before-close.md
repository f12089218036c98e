# A cancelled call returned before its request was closed

**Found by** a review of changed tests (a model). The test of [batch cancellation](../../decisions/client/batch-cancellation.md) had gained a wait for the client's close.

**Symptom.** Without that wait, a SKU that went off sale after the call had returned declined it in 8 of 8 runs, with and without a batch.

**Cause.** The call returned when its context ended. Only a later sweep closed the request, after up to about 120 ms, and until then the node found its client waiting.

## Options

| Option | Result |
|---|---|
| Wait for the sweep | Every cancellation takes 20 to 120 ms, and the close still follows on another goroutine. |
| Each call records its connection | Every attempt pays for a synchronized write, and an item would also have to track its pooled batch. |
| `context.AfterFunc` for each call | An allocation and a lock for every call. |
| **The cancelled call asks for a scan of all connections, and waits for the writes** | Chosen. |

Concurrent cancellations share a scan, and a pause of eight times its duration, at most 20 ms, follows each. A request that has no stream yet needs no scan,
because its connection checks the context under the mutex that the scan takes. HTTP/1.1 lacked that check, and it is the only addition to an uncancelled call.

The wait for a write ends after 100 ms. The socket's buffer is then full, so the network delays the close, which is the fault model's hidden disconnect.

**Tests.** `TestCancelledWriteClosesItsRequestBeforeItReturns` reads the server's socket without waiting. `TestCancelledCallStoresNoLaterDecline` and
`TestCancelledItemOfBatchStoresNoLaterDecline` have the original scenario, without the wait.
