# Three results of the Go client broke its contract

**Found by** an independent tester of the clients (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `CreateSKUs` returned an `APIError`, "nothing was stored", after storing 10,000 rows. | It returned the refusal of a later chunk as that of the call. | Such a refusal is `ErrOutcomeUnknown`, names the stored rows, and still matches its code. | `TestRefusalOfLaterChunkDoesNotClaimThatNothingWasStored` |
| `Connect` outlasted its context beside a paused node. | It waited for probes that have only their own timeout. | It returns when the context ends. | `TestConnectEndsWithItsContext` |
| `PatchSKU` returned a plain connection error. | Its first request is a read, whose error it passed on. | That error is an unknown outcome, like that of any write that was never sent. | `TestPatchWithoutAnyNodeHasAResultOfAWrite` |

**Rejected.** Validating all rows first would repeat the server's rules, and would not cover a 401 between two chunks.

**Cost.** None.
