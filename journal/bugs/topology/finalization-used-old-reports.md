# `finalize-upgrade` acted on old reports (U41)

**Found by** the simulator's mixed versions. A node was downgraded or stopped, and a finalization up to 8 s later still saw its newer binary. The node was then locked out, and exited.

**Cause.** The metadata leader keeps a report for 6 s, and a replica set's submitter forwards a heartbeat for 2 s.

**Fix.** A change that raises the cluster version is repeated at each tick, until every report is from after the request's arrival. The submitter's own report has the ages of those that it forwards, so no message changes.
After four ticks the request fails transiently, and the command repeats it. Other requests pass it meanwhile.

**Rejected.** Starting an epoch, and awaiting reports with its stamp: that takes up to 5 s, and each repeat of the command would start another.

**Tests.** `TestFinalizationUsesNoReportFromBeforeItsRequest`, `TestFinalizationCountsAgeOfForwardedReports`.

**Cost.** The command waits about 2 to 3 s for the reports. A downgrade that is concurrent with it can still lose, as if it had followed the command.
