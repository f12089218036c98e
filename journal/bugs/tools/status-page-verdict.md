# The status page's headline was wrong

Superseded by [The status page's verdict comes from measured outcomes](../../decisions/tools/status-page-measures-outcomes.md).

**Found by** an independent tester of the status page (a model).

**Symptom.** It said "Checkouts work" beside old transactions in doubt, "Some checkouts fail" at no commits, called timeouts 503, blamed the
network for full disks, hid stopped writes behind repaired damage, and kept its title in a hidden tab.

**Cause.** Only the readiness probes could make the verdict "failing", and they pass whenever groups commit log entries. Storage errors and
cancellations were no inputs, problems were sorted by text, and only a poll changed the title.

**Fix.** Transactions in doubt, abandoned checkouts and a majority's storage errors are causes. Such traffic without any decided checkout is
a failure. Equal problems are merged, and repaired ones come last. The verdict is cleared when polling stops.

**Tests.** `e2e/statuspage_verdict_test.go`, in a browser, and `TestRepairedProblemsDoNotHideCurrentOnes`.

**Cost.** One atomic load per request.
