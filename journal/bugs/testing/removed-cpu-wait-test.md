# A test of a leader that waits for CPU was removed without a replacement

**Who found it.** An independent reader of the project's records (a model).

**Symptom.** 775cca5 removed `TestLeaderThatWaitsForCPUToleratesSlowLogWrite`. The two disk tests that it added have no CPU wait.

**Cause.** The test required a leader to keep its group while it alone waited for CPU and for a log write of 250 ms. The failure detector of
that commit replaces a leader that is slower than a quorum, as `scenario slow` requires.

**Failed attempt.** Restored as it was, the test fails with seed 0, since the leader is replaced. Both requirements cannot hold.

**Fix.** `TestSlowLogWriteOnNodesThatWaitForCPUCausesNoNeedlessElection` has the same faults and timing. On all machines they must cause no election,
which is the overload that the old rule guarded against. On the leader alone they may cause one, which the old test forbade, and no request may wait 200 ms. The system is unchanged, so there is no cost.
