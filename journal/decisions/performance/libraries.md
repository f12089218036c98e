# Libraries

Superseded by [the state store](../storage/format-2.md) and [the HTTP servers](../api/http-server.md), for Pebble and fasthttp.

| Job | Chosen | Alternatives and reasons |
|---|---|---|
| Consensus | `go.etcd.io/raft/v3` 3.7.0, `RawNode` with asynchronous storage | hashicorp/raft owns goroutines, timers and a log per group, so it can neither share a sync nor run in a simulator. A new implementation would save about 30 µs per entry, which is under 0.2 µs per checkout at 200 checkouts per entry. |
| State | Pebble 2.1.7, fed by ingestion ([state-store.md](../storage/state-store.md)) | bbolt rewrites a page per random key. A map with snapshots needs memory for every key ever used. |
| Log | Own segments ([write-ahead-log.md](../storage/write-ahead-log.md)) | Pebble with sync costs about four times the CPU per write. |
| HTTP | fasthttp ([http-layer.md](../api/http-layer.md)) | net/http costs about 1.7 times the CPU per request. |
| Peer messages | Framed TLS ([transport.md](../network/transport.md)) | gRPC adds CPU per message and hides connection resets, which drive fast failover. |
| Slots | CRC-32 | Clients in any language must compute it. The on-disk indexes use seeded XXH3, which clients never see. |

Raft messages use the project's varint codec instead of protobuf, whose decoder copies each entry and allocates each field.
