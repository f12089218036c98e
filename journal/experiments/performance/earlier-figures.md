# Figures of earlier builds

The manual had these before [the present ones](../../../docs/reference/performance.md#workloads), with the same machine type. Each build used its own generator.

## Workloads on a5169e8a

Each run has a new cluster and 4 s of warm-up. **The three highest rates were not sustained,** for [an unknown reason](sustained-peaks.md), and no lower peak rate was measured on this code.

| Workload | Checkouts/s | Duration | Held | p50, ms | p99, ms | Nodes' cores | Steal time, % |
|---|--:|--:|---|---|---|---|---|
| Standard | 15,000 | 30 s | 3 of 3 | 9.7, 10.6, 11.0 | 15, 17, 17 | 2.0, 2.1, 2.2 | 0.0, 0.1, 0.1 |
| All nodes on two cores | 50,000 | 30 s | 1 of 3 | 16, 20, 17 | 47, 56, 166 | 1.7, 1.7, 1.7 | 0.0, 0.0, 0.0 |
| Each node pinned to one core | 120,000 | 30 s | 3 of 3 | 16, 15, 13 | 35, 30, 25 | 5.7, 5.7, 5.5 | 0.4, 0.1, 0.0 |
| The same, with the leaders' zone paused for 15 s | 90,000 | 45 s | No errors | 15, 14, 15 | 56, 49, 53 | 4.4, 4.4, 4.4 | 0.0, 0.0, 0.0 |
| Sell-out | 180,000 | 30 s | 1 of 2 | 23, 34 | 38, 69 | 9.2, 9.5 | 0.1, 11.2 |
| Retail | 270,000 | 60 s | 0 of 3 | 28, 39, 33 | 1,294, 7,406, 10,093 | 18.1, 17.5, 16.1 | 1.4, 2.0, 2.9 |
| Standard | 500,000 | 120 s | 0 of 2 | 26, 24 | 5,833, 7,078 | 17.2, 16.3 | 0.9, 0.7 |
| Standard | 550,000 | 120 s | 0 of 1 | 150 | 16,646 | 16.2 | 17.4 |

The first five rows had no errors and clean audits. The last three had 0.09 to 15 million errors per run, and the last two no audit.
With the paused zone, the longest waits were 387, 344 and 354 ms.

## Second release: low and moderate rates

Runs of 20 s, or 3 s at 20/s, without an audit.

| Checkouts/s | Setting | p50, ms | p99, ms | Nodes' cores |
|--:|---|---|---|---|
| 20 | | 7.4, 7.3, 7.6 | 9.7, 9.6, 9.5 | 0.39, 0.37, 0.41 |
| 15,000 | | 15.4, 15.5, 15.6 | 19.7, 20.0, 20.0 | 1.25, 1.31, 1.36 |
| 15,000 | `--http1 --random-nodes` | 18.9, 19.2, 18.9 | 25.6, 25.9, 25.9 | 1.94, 2.18, 2.12 |
| 20,000 | All nodes on 2 cores | 16.1, 16.1, 15.5 | 22.5, 23.6, 20.2 | 1.22, 1.25, 1.14 |
| 50,000 | All nodes on 4 cores | 16.1, 15.9, 18.4 | 27.1, 24.8, 28.4 | 2.21, 2.19, 1.94 |
| 30,000 | The same with `--reads 3` | 17.4, 17.2, 16.4 | 34.3, 33.3, 27.1 | 2.16, 2.37, 2.24 |

The rows on 2 and 4 cores need a client that routes. With HTTP/2 requests spread over all nodes, 15,000/s is near the limit of 2 cores.

At 15,000/s a checkout causes 0.75 context switches, 0.10 syncs and 0.27 writes to peers.

## Second release: peak rates

The load rises for 3 s before each run. These runs had no audit.

| Offered | Setting | Duration | Committed | p50, ms | p99, ms | Nodes' cores | Largest node |
|--:|---|--:|---|---|---|---|---|
| 300,000/s | Steal time 1.6, 0.2, 0.2% | 120 s | All | 19.7, 18.7, 18.4 | 92, 62, 45 | 13.0 to 13.8 | 1,100 to 1,195 MiB |
| 450,000/s | `--batch 100`; two payment groups | 14 s | All | 30, 30, 32 | 69, 67, 67 | 13.8 to 14.2 | |

At 300,000/s the worst second had a p99 of 231, 178 and 93 ms.

## Second release: distance to the roofline

At 300,000/s a checkout costs the nodes 45 µs and the generator 9.5 µs, so 32 vCPUs would allow about 590,000/s. Each of the four coordinators
is about half busy and the inventory leader two fifths, which gives a similar limit. The tail ends the held rate earlier: a checkout passes seven or more threads of one node,
and waits whenever one of them does.

At 15,000/s a checkout costs about 87 µs. A quarter of that is the cost of a nearly idle cluster, and about a third is for each round's wake-ups, messages and syncs.
[journal/decisions/performance/runtime.md](../../decisions/performance/runtime.md) has the profile.

## PostgreSQL 18.6 and a build from before the first release

The comparison ran with `--single-rate 100000 --batched-rate 200000 --duration 4 --warmup 2 --trial 1500`. The table is from the first of three executions of the command. A cell is the median and range of 3 runs of 4 s.

| Variant | Load | Batch | Checkouts/s | p99, ms | Ratio to best PostgreSQL |
|---|---|--:|--:|--:|--:|
| PostgreSQL, two-phase | 16 in flight | 1 | 878 (830-911) | 129 (123-131) | 0.02 |
| PostgreSQL, last agent | 32 in flight | 1 | 2,196 (2,120-2,276) | 109 (96-111) | 0.05 |
| PostgreSQL, two-phase | 8 in flight | 1,024 | 40,192 (38,144-42,496) | 616 (493-687) | 0.97 |
| PostgreSQL, last agent | 8 in flight | 1,024 | 41,472 (41,216-42,496) | 571 (481-615) | 1.00 |
| checkoutdb, single requests | 100,000/s offered | 1 | 99,802 (99,779-100,290) | 61 (51-75) | **2.41** |
| checkoutdb, batching client | 200,000/s offered | 100 | 200,541 (199,444-200,578) | 46 (43-69) | **4.84** |

The other two executions gave ratios of 2.38 to 2.41 and 4.73 to 4.84. No run had an error or failed its audit. Over all nine runs, the p99 was 52 to 615 ms for the best PostgreSQL,
39 to 125 ms for single requests, and 43 to 373 ms for the batching client.
