# Replaced groups outlived a move and their deletion (N170)

**Found by** independent testers (models). After `restore --retire`, the old cluster answered 200 to a feed cursor from before a resize. A freed node kept customer IDs, keys and amounts in `wal/`.

**Causes.** A replaced group's log has ended, so it never learns that its cluster is retired. A spare never opened its log, so nothing released the segments.

**Fixes.** A page that reads only replaced groups also reads one order of an active group, and fails if that is retired. Any other failure of that read is ignored.
Logging the retirement in the replaced groups was rejected, since a move would then need their freed nodes.

A freed node starts new segments without groups and removes the others. Removing the directory was rejected: the mark in the run directory must stay as evidence against an older disk,
and a second call must write nothing, or it would raise that mark at each start. A log that is damaged, below its mark, or has a group that the topology lacks stays as it is.

**Tests.** `TestRetiredClusterRefusesFeedOfReplacedGroups`, `TestErasedLogHasNoRecordsAndServesNewGroup`, `TestLogWithUnknownGroupOrBelowItsMarkIsNotErased`.

**Cost.** One more read for such a page, which waits for its timeout while that active group has no leader. The log's format is unchanged.
