# Row cache

**Problem.** With 30 million accounts, 80,000 checkouts/s overloaded ten nodes. The cache of 256 MiB held about 4 million rows at
64 bytes each, and a miss cost 33 µs on each of five replicas. The aim was 150,000/s within 2 GiB per node.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Cheaper Pebble reads | Of 21 µs per miss, 9 load the data block, 4 search blocks, 3 probe filters and 2 open files. 150,000/s allows about 5 µs. | No single part is large enough. |
| Parallel lookups | They hide latency, but 150,000 x 5 x 21 µs is still 16 cores. | Not built. |
| Only the leader reads, and logs the value | An estimated 3 cores. Followers must then know whether the row changed after the read. | Not built. |
| A keyed 90-bit fingerprint instead of the ID | An estimated 30 bytes per row for any ID. Equality would be probabilistic. | Not built. |
| **A compact exact cache of 1 GiB** | About 32 bytes per row for the benchmark's IDs. | Chosen. |

The record lost its 8-byte buffer location, 4 bytes of header, and the prefix that the ID shares with the first cached one. A slot has
4 bytes instead of 8, and the table grows 1.5-fold instead of doubling. 128 shards instead of 16 shorten each rehash.

## Result

30 million accounts and 1.2 million SKUs, 150,000/s batched directly after loading, on a shared 32-vCPU machine. Single runs, without errors:

| Version | p50 | p99 | Largest node |
|---|---|---|---|
| Before (an earlier measurement) | | 6.6-8.3 s, overloaded | 1.2 GiB |
| Compact cache, with an exact table of buffered rows | 22 ms | 99 ms | 1,916 MiB |
| With the later changes of [apply-cost.md](apply-cost.md) | 24 ms | 50 ms | 1,927 MiB |
| The same without a profiler, followed by a clean audit | 22 ms | 36 ms | 2,005 MiB |

An alternating comparison gave no result: its time limit of 75 s per run was too short, since loading alone takes over a minute.

**The limit has moved, not gone.** It is at about 33 million such accounts per payment node, or 18 million UUIDs, by calculation. A checkout
whose account is not cached costs 26 µs per replica instead of 5. More accounts need more payment nodes. The 2 GiB are not enforced either:
a leader that retains four times its log for a follower needs more.
