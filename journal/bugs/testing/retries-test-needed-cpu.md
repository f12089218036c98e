# The test of `scenario retries` needed a fixed amount of CPU

**Found by** CI, at a load average near 100 on 32 vCPUs, and investigated by an independent checker (a model). `TestScenariosMissRequirementsAsExpected` ran
`retries --capacity=27000`, which failed after 2 minutes with "wait until every retried checkout is answered: 17015 are unanswered".

**Suspects.** A submission for which the Go client never calls `OnReply`, one that the retrier loses, and a generator that is behind. It was none of them.

**Cause.** After the overload, a quarter of the given capacity continues, and the case waits until no checkout is being retried, including those.
Nodes that cannot commit 6,750/s never get there: 6,750/s for five intervals of 500 ms are 16,875 checkouts, always new ones.

**Evidence.** A build with counters, and six busy loops on each of the nodes' two cores, failed the same way with 16,597.

| Phase | Checkouts being retried |
|---|---|
| 6,750/s alone, prolonged to 18 s, before any overload | Rose to 40,000 |
| The overload | Up to 389,000. Each of its checkouts ended within 29 s. |
| The last 90 s of the wait | 12,900 to 20,500, with about 32,000 attempts ending per second and the timer wheel at most 1.3 s late |
| 2.7 s after the remaining load was stopped | 0, with 5,959,995 retries scheduled, submitted and passed to `OnReply` |

With one busy loop per core the wait ended, and the three counts were 1,279,529.

**Fix.** The test was wrong, because it gave a capacity that a busy machine does not have. The scenario is unchanged: with a true capacity, its wait is the check that the cluster recovers.
`TestOverloadOfStarvedNodesLosesGoodputAsExpected` replaces the case on simulated cores. The nodes hold 4,000/s, and commit 530/s in time at three times that, and 112/s at ten times.
That is the expected failure. The test fails on a wrong answer, or unless the nodes serve every request again within 30 s; they take 4 and 6 s.

**No longer tested.** Real processes under single HTTP/2 requests that are retried without a budget at a saturating rate, with an audit. The simulator has neither the HTTP servers, the Go client nor checkpoints.
`TestScenarios/retries` still runs the scenario and its audit, at a capacity of 300/s.

**The other cases stay.** They stop their load first, and then have 2 minutes for a finite backlog. Each passed its safety checks and its audit in one starved run: the six at 15,000/s with three clusters
on two cores, and `overload` both with the busy loops and with its generator on the nodes' cores.
