# A follower that could not apply kept gigabytes of entries

**Found by** an independent tester of the state store (a model). A follower that caught up, or whose disk was full, reached 1.4 to 2.2 GiB when the
checkouts' metadata compressed well.

**Cause.** A replica decompressed each committed entry on arrival, while the limit of its backlog counted compressed bytes. That limit was also 128 MiB for
each group, more in sum than the whole log's budget.

**Fix.** An entry is decompressed when it is prefetched or applied. The limit is 64 MiB for the node, plus a share of 32 MiB for each group, so that one
blocked group stops no other.

A leader had the same mistake, found by reading: each group kept four times its share for a follower's snapshot, or 384 MiB in all. Beyond 192 MiB each now keeps an equal share of that.

**Tests.** `TestEntriesThatWaitForStoreStayCompressed`, `TestLeaderKeepsLogOfAllSnapshotsWithinNodeLimit` and `TestGroupsOfNodeShareOneBacklogLimit` each fail without their part.

**Cost.** A follower whose store stalls stops acknowledging after less log than before. Snapshots of all groups at once, under heavy load, may need more rounds.
