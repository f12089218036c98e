# A follower that could not apply kept gigabytes of entries

**Found by** an independent tester of the state store (a model). A follower that caught up, or whose disk was full, reached 1.4 to 2.2 GiB when the
checkouts' metadata compressed well.

**Cause.** A replica decompressed each committed entry on arrival, while the limit of its backlog counted compressed bytes. That limit was also 128 MiB for
each group, more in sum than the whole log's budget.

**Fix.** An entry is decompressed when it is prefetched or applied. The limit is 64 MiB for the node, plus a share of 32 MiB for each group, so that one
blocked group stops no other.

**Tests.** `TestEntriesThatWaitForStoreStayCompressed` and `TestGroupsOfNodeShareOneBacklogLimit` each fail without their part.

**Cost.** A follower whose store stalls stops acknowledging after less log than before.
