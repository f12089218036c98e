# `status` passed while the next restart would stop a group

**Found by** independent testers of the operator's tools and of the network (models). `status --wait` passed while a replaced leader was still exiting, and while two
followers could send nothing; the next step of a rolling restart then caused an outage. `status` also passed with an expired API certificate, and while the
databases were cut from each other.

**Cause.** The command believed each replica's own view. A deposed leader and a follower that only receives both look healthy to themselves, a node whose
certificate is refused cannot deliver its problem, and no replica's state shows a cut between groups.

**Fix.** A replica is healthy only if it names the majority's leader, and that leader hears from it. A node reports its generation, which the command compares
with `cluster.toml`; a problem set by the exiting node would have left a race with the reload. A refused certificate is a problem, and so is an unreachable leader, which alone knows of stopped writes or a rollback. Last, the command asks one leader
for the probes of `/readyz`, and each order group must pass one within 5 s.

**Tests.** `TestStatusFailsUntilReplacedNodeHasItsNewKey`, `TestStatusWaitsForFollowerThatCannotSend`, `TestStatusFailsWhileDatabasesAreCutFromEachOther`,
`TestDeposedLeaderIsNotHealthy`, `TestOnlyUnreachableLeaderHidesProblems` and `TestExpiredAPICertificateIsProblem` fail without the fix.

**Cost.** In an idle cluster `status` writes an empty log entry to each group. It fails where no commit takes less than 500 ms, as `/readyz` does.
