# The load of `bench` failed with 503 on a slow cluster (U59)

**Found by** a model, once on [1,000 nodes](../../experiments/performance/thousand-nodes.md). Another reproduced the same error on ten nodes with `fault slow all --delay 400ms`: both runs failed after 30 s.

**Cause.** Each generator kept eight requests of 10,000 rows in progress, whatever the cluster's rate. A request fails unless all its parts finish within a node's 5 s, and its retry repeats them all.
Once those rows take longer, the requests' parts delay each other, and few requests finish although rows are created. The 1,000 nodes created about 31,000 rows/s, so two generators would suffice. That run was not repeated.

**Fix.** The load uses the requests of `import`, whose size follows the throughput. The delayed cluster then loaded 90,801 rows in 81 s, with the audit. With a delay of 150 ms both versions load 212,001: in 21 s before and 26 s after, one run each.

**Rejected** on paper: repeating failed requests one at a time, which first wastes the client's 30 s, and would be a second mechanism.

**Test.** `TestShardsLoadEachRowOnceIntoSlowCluster`.

**Cost.** The first requests are small. A program that sends its own large bulk requests concurrently can still get 503.
