# Replaced groups outlived a move and their deletion (N170)

**Found by** independent testers (models). After `restore --retire`, the old cluster answered 200 to a feed cursor from before a resize. A freed node kept customer IDs, keys and amounts in `wal/`.

**Causes.** A replaced group's log has ended, so it never learns that its cluster is retired. A spare never opened its log, so nothing released the segments.

**Fixes.** A page that reads only replaced groups also reads one order of an active group, and fails if that is retired. Any other failure of that read is ignored.
Logging the retirement in the replaced groups was rejected, since a move would then need their freed nodes.

A freed node starts new segments without groups and removes the others. Removing the directory was rejected: the mark in the run directory must stay as evidence against an older disk,
and a second call must write nothing, or it would raise that mark at each start. A log that is damaged, below its mark, or has a group that the topology lacks stays as it is.

**Tests.** `TestRetiredClusterRefusesFeedOfReplacedGroups`, `TestErasedLogHasNoRecordsAndServesNewGroup`, `TestLogWithUnknownGroupOrBelowItsMarkIsNotErased`.

**Cost.** One more read for such a page. The log's format is unchanged.

**What the first fix broke.** A reviewer (a model) measured 5 s per page of healthy replaced groups while the active group had no quorum, because the page waited for that read.
The read is now a submission of its own, for which pages wait until 500 ms after its start. While it is overdue, they start no other and use the result of the previous one.
In the outage, one page per 5 s takes 0.5 s and the others about 10 ms. A plain short timeout was rejected: every page would pay it, and a distant successor could never end the feed.
If the successor takes over 500 ms, a node of a retired cluster serves such pages until its first answer. The test is `TestFeedOfReplacedGroupsDoesNotAwaitSilentSuccessor`.
