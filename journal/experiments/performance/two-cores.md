# Ten nodes on two cores

**60,000/s is not met.** On a quiet machine 48,000/s took 35 µs per checkout and held p99 at 50 ms in one run of three ([prefaulting](../../decisions/storage/prefaulting.md)).
The goal needs about 28 µs. The changes below came later, and were measured only on a shared machine, where all work takes about a third longer.

## The budget

µs per checkout from `perf` at 34,000/s, in two concurrent runs on separate cores. Untouched parts differ by 0 to 13%, which is the noise.

| Part, on all nodes | Before | After | Roofline |
|---|--:|--:|--:|
| Rounds: Raft, the log, sockets, TLS, epoll and loops | 17.5 | 16.7 | about 3 |
| API, gateway and coordinator | 9.2 | 8.2 | 2.6 |
| Participants, records, reads and decompression | 13.3 | 11.5 | 2 |
| Checkpoints and merges | 4.3 | 3.9 | 1.3 |
| Verification | 1.0 | 0.2 | |
| The runtime's scheduler and monitor | 2.2 | 1.3 | |
| Ticks and their clocks | 1.7 | 1.3 | |
| Page faults, collection and the rest | 1.5 | 1.2 | 0.2 |

Rounds stretch under load, so their share shrinks toward capacity.

| Change | Gain |
|---|---|
| Verification at an eighth of its rates while under a quarter of the cores is idle. Its 7 MiB/s per node were fixed, and each slow read made the runtime's monitor poll. | 0.8 µs, and with the next row up to 0.9 in the runtime |
| The process's CPU clock through a raw system call | Not measured by itself |
| Prefetching a shard's lists of chunks and a row's slot of recent writes | Followers' participants 5.2 to 4.2 µs, of which about half is noise |

## Not built

| Idea | Estimate | Why not |
|---|---|---|
| One group per kind | 54.6 to 51.5 µs in one overloaded pair | Small, and a cluster on two cores would differ from every other. |
| Followers apply every 100 ms | 1 µs | Their applies now run in slices, which cool the caches again. |
| A codec against the previous row instead of S2 | 0.5 µs | A new format for 1.5%. |
| Fewer reads of `/proc` in ticks | 0.5 µs | The failure detector depends on them. |

What remains on followers is memory latency: two misses per changed row, which took 100 ns or more each even when overlapped.
