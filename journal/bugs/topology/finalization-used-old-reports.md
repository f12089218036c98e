# `finalize-upgrade` acted on old reports (U41)

**Found by** the simulator's mixed versions. A node was downgraded or stopped, and a finalization up to 8 s later still saw its newer binary. The node was then locked out, and exited.

**Cause.** The metadata leader keeps a report for 6 s, and a replica set's submitter forwards a heartbeat for 2 s.

**Fix.** A change that raises the cluster version is repeated at each tick, until every report is from after the request's arrival. The submitter's own report has the ages of those that it forwards, so no message changes.
After four ticks the request fails transiently, and the command repeats it. Other requests pass it meanwhile.

**Rejected.** Starting an epoch, and awaiting reports with its stamp: that takes up to 5 s, and each repeat of the command would start another.

**Tests.** `TestFinalizationUsesNoReportFromBeforeItsRequest`, `TestFinalizationCountsAgeOfForwardedReports`.

**Cost.** The command waits about 2 to 3 s for the reports. A downgrade that is concurrent with it can still lose, as if it had followed the command.

**The refusal used old reports too.** A later tester (a model) ran `finalize-upgrade` directly after the documented loop. In three of four runs it named the last node, from the report of its earlier process.

- **First attempt (19a18887, reverted):** the leader deferred that refusal until all reports were new. The simulator's random upgrades then never reached a refusal.
- **Fix:** the leader refuses at once, and the command asks once more after 5 s (`TestOutdatedBinaryIsConfirmedAfterNewReports`).

**A paused submitter still passed a downgraded node.** The next tester (a model) downgraded a node just before the command, and paused its set's submitter for 2 s. The version rose in 2 of 38 attempts, and in 4 of 38 with 19a18887, which we first blamed.
Probably the resumed node forwards the earlier process's report, whose age in ticks omits the pause. No age can cover a report that waited in a socket.
So the command now first asks each node itself (`TestBinariesAreCheckedAtEachNode`), whose status has `max_cluster_version`.
