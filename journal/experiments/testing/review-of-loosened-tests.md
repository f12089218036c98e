# Review of loosened and changed tests

A model that had written none of these changes reviewed them. A *planted* bug is one edit of the product, compiled with `go test -overlay`, or for the examples in a copy.

## Limits that were loosened after failing runs

| Change | Verdict | Evidence |
|---|---|---|
| U67: `scenario overload` skipped its overload | Was restored | Its source equals that before d03037af. The starved run was not repeated, and `TestOverloadOfStarvedNodesLosesGoodputAsExpected` shows that the goodput is still low. |
| U68: a refusal costs 300 ns instead of 500 | Weaker, with an expected failure | `TestCostlyRefusalsLoseGoodputAsExpected` has the old cost, load and limit, and commits 75% against 85%. That is a regression of the control loop, before which it was 90%. No fix was tried here. |
| U69: `bench` sends 500,000 unanswered reads instead of 50,000 | Weaker; **restored** | No verdict covered the latency of reads. They are still sent, but beyond 50,000 the rate is not held: `TestBacklogOfReadsIsNoHeldRate`. |
| U70: the load simulator had its own balancer | Weaker; **restored** | [It hid two faults](#the-real-planner-u70). |
| U71: clock offsets of 1 s in resizes | Weaker; **restored** to an hour | The package passes, and `TestSimulatorDetectsPlantedBugs` finds all its bugs. |
| U71: either decline of a sold-out cart | Weaker; **restored** | Those runs now have balances that cover the cart, and require `out_of_stock`. |
| U71: the disk history gives up three members | As strict | The new branch needs three damaged members, with which a group must refuse. None of the 23 cases in the 150 default seeds takes it, and no check changed. |
| U71: `runWithoutElection` | As strict, by reading | It repeats only after a term has changed, fails after four, and its callers keep every assertion. |

### The seven overload tests that a2e6f04f removed (U68)

| Removed | Successor | Planted bug that it detects |
|---|---|---|
| `TestInputBacklogShedsOnlyWhileItLasts` | `TestInputBacklogShedsLateReadsOnlyOnceTheyLast` | Shedding at once; a lateness that never ends |
| `TestInputBacklogShedsRestOfReadAfterConsecutiveRefusals` | `TestShedRequestsAreAnsweredAndCounted` | The rest of a read is not tested after a refusal |
| `TestLateReadsAdmitTheirWritesTogether` | None: its sampling of late reads is gone | |
| `TestOnlyTimelyAnswersRaiseLimitAfterTimeout` | `TestLimitSettlesAtTargetLatency`, `TestLimitWithoutTimelyAnswersEnds` | A limit that ignores the latency |
| `TestTimeoutsOfFewShoppersShedNothing` | `TestTimeoutsLimitGatewayOnlyWithLateAnswers` | **It missed** the removal of the least number of pending calls, and so did its package. It ended 18 ms before that rule applies, and now runs 300 ms longer and asserts that no limit is on. |
| `TestAbandonedFloodLimitsGatewayWithoutLeader` | `TestAbandonedBacklogOfStallShedsNothing`, which asserts the opposite by design | It missed a limit at every timeout, which the next one detects |
| `TestLongRoundTripShedsCheckoutsAsExpected` | `TestLongRoundTripShedsNothing` | A limit at every timeout |

The other 173 names that the release before it had were not reviewed again.

### The real planner (U70)

| p99 in ms, by seed | The simulator's balancer | The planner | After the fix |
|---|---|---|---|
| A step to 300,000/s on 16 cores (limit 100) | 64, 79, 64, 82 | **103**, 54, 68, 71 | 51, 53, 70, 71 |
| 30,000/s, ten nodes with two threads each on two cores (limit 50) | 30 to 31 | **74, 66, 66** | **59, 52**, 38, 46 |

1. **Fixed: rounding hid a saturated thread.** Each loop's load is rounded down, so ten loops that filled a thread summed to 90%, and the split came a window of 42 ms later. The test for saturation now adds half a point per busy loop
   (`TestSaturatedThreadWithManyLoopsSplitsAfterOneWindow`). Rounding to the nearest would also have moved the tuned threshold of 75%. The fix was not timed on real nodes.
2. **Open: a loop's load includes its wait for a core,** so nodes add threads when no core is idle. With CPU time as the load, the second row is 36 to 37 ms, which confirms the cause.
   A node has no such time per loop, and a correction by the process's wait would change the placement behind every published figure, so it needs a quiet machine.
   Nodes with one peer host count each other, and run one thread on these cores. `TestOverloadKeepsGoodputInEachSecond` now has that with all its limits, and `TestHiddenNeighborsRaiseP99AsExpected` has the two threads.

## Changed tests

| Test | Verdict | Planted bugs, all detected unless stated |
|---|---|---|
| `TestOverviewDuringPartitionAndRestart` | As strict: another exact value | A restarted node adds nothing; a restart goes unnoticed; a first report counts from 0 |
| `TestAmbiguousDiscountsAreRefused` | As strict. `saledates_test.go` refuses the future date that it had accepted. | Headings match inside words; a past date schedules a sale |
| `TestBurstLeavesFewIdleConnectionsToNodes` | As strict | No bound; four connections too many per node |
| `TestSteepGrowthOfStartedWorkIsOverloadWithoutQueue` | **Weaker:** it sets `hasLatencyRisen` itself | No steep rule. The package **missed** a latency that never rises, which `TestRisingDemandAtRisingLatencyIsOverload` now detects. |
| `TestRetiredClusterRefusesFeedOfReplacedGroups` | **Weaker:** the successor always answers first | A retirement is ignored; any failure counts as one. It **missed** a page that does not wait, which `TestFeedOfReplacedGroupsWaitsForSlowerSuccessor` now detects. |
| HAProxy's `handshakeFixture` | Stricter | A timeout dated 5 s early; a window of 9 s; each of two conditions removed |
| `TestFilesBeyondDescriptorLimitStayReadable` | As strict for descriptors between reads, which the limit covers | One descriptor too many |
| `TestTailOfGivenUpDiskIsNeverLeftOutSilently` | Stricter | The gap of terms is ignored for dumps; for backups |
| `TestExamplesBuyAndCapture` | As strict for the new rule | Every authorization is voided; none is |
| `TestSlowLeaderOnSaturatedSharedCoresIsReplaced` | Stricter: the 24 seeds only searched for the bug, and asserted no bound | Without the external delay, all three seeds of the slow link fail |

With `-full-matrix`, the slow link took 0.4 to 0.5 s in all 24 seeds. The quota took 1.1 to 2.8 s in one build, and in another 5.5 s with seed 22, against a limit of 5 s.
That leader announced 42 to 99 ms, around the margin of 60. A guess is that the simulator stops it far less than 80% of the time, since it stops a process only between iterations.

`TestListenerPacesHandshakesOnlyIfPacerAllows` is new. It detects a listener that does not sleep, does not ask the pacer, or ignores its answer.
[The release fixtures' failure](intermittent-tests.md#after-a-start) was the test's.

## Tests that pass only with some seeds

A change of any message shifts a simulation, so these can fail after an unrelated commit.

| Test | Failure | State |
|---|---|---|
| `TestZoneFailureAtPeakLeavesNoBacklog` | Seed 4 of 1 to 4 | [A product bug](../../bugs/overload/second-stall-of-new-leader-became-overload.md), fixed |
| `TestSlowParticipantIsNotSentItsBacklogAgain` | Seed 15 | A batch without a prepare overtook the held ones, which rightly caused a resend. It now holds those too, passes 200 seeds, and detects a resend of all batches or of the oldest. This change has no second reviewer. |
| `TestZoneLossNearCapacityRaisesLaterP99AsExpected` | A wait of 1.7 s against 1 s, with larger balances | Not examined |
| [Four scenarios](../../bugs/replication/zone-stop-failed-unkeyed-writes.md#open-a-gateway-that-has-not-heard-of-the-transfer) of elections and expiries | Other seeds, or further messages in their setup | Not examined |
