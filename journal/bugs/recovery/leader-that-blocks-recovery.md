# A leader that could not commit blocked recoveries

Found by an independent tester of recovery (a model): a rebooted zone never rejoined, and `trust-disk` had no effect.

**Cause.** A follower with a full disk answers heartbeats, and reports never expired.

**Fix.** A leader whose fence stalls for 5 s steps down, and a leader's report expires after 1 s.

**Tests.** `TestLeaderWithFullFollowerYieldsToRecoveryFromReports`, `TestReportOfDeadLeaderExpires`.

**Cost.** One election when a fence stalls for 5 s.
