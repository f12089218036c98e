# The kernel killed a payment node in a container of 1 GiB

**Found by** a developer (a model), from a lead of an independent tester of the state store (a model). Each node had a cgroup of 1 GiB. After loading 24 million accounts, at 30,000 checkouts/s
with followers that were paused, erased and restarted, a payment node was killed and two others reached the limit. The audit was clean.
At 2 GiB with 36 million accounts the peak was 1,898 MiB, and order nodes with snapshots of 3 GiB stayed under 430 MiB.

**Cause.** The stores' budgets shrink with the container, but the log on the heap does not, and nothing gave way when all were full. The only control, the collector's limit, cannot go below the live heap.
A write buffer also kept the peak memory of each of its tables, so accounts and then charges could take twice its budget.

**Fix.** Every 250 ms, the row caches are limited to what the other store memory and the heap leave of 93% of the cgroup's limit, or else of the machine's memory. They shrink by the usual eviction.
A buffer whose tables have kept over 110% of its budget is freed instead of reused. The same run then peaked at 953 MiB.

Smaller fixed budgets were rejected: they would cost cached accounts on every node, and still assume a size of the heap.

**Tests.** `TestRowCacheShrinksAndGrowsWithoutLosingWrites` and `TestBufferIsReusedOnlyWhileItsTablesFitBudget` fail without their part.
`TestRowCachesLeaveRoomForHeapBelowKernelLimit` checks the limit. No test uses a real cgroup, which needs root.

**Cost.** Near its limit, a node reads more accounts from its files. It is still no hard bound: a heap that alone outgrows the container ends the process.
At 512 MiB with 10 million accounts no node was killed either, but 1.4% of the requests stayed unanswered under overload.
