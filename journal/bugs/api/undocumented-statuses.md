# Three requests got another status than documented

**Found by** independent testers of the HTTP server and of the operator's tools (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 404 for an adjustment's key | No read reached the keys of SKUs | `GET /v1/skus/{sku}/keys/{key}`. The customer's path would confuse a customer with a SKU of the same name. | The OpenAPI test in `e2e` |
| `group=` listed the whole database | An empty value counted as absent | 400 | `internal/api/lists_test.go` |
| No 408 after the one byte `P` | Without a protocol, a connection had only the idle timeout | The read timeout selects HTTP/1.1 | `TestStalledClientGetsTheTimeoutOfItsPhase` |

**Cost.** A new read operation in peer protocol 6. A client that sent an empty `group=` must omit it.
