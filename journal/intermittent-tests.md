# Intermittent test failures

**Problem.** CI hung for ten minutes in `internal/storage/store`, on code that had passed many times. Its log kept only the end of the goroutine dump.

A rerun proves nothing about a failure of 2%. The package was instead run 600 times, 32 at once, and the whole suite three to five times at once on 32 vCPUs.
Eight of the first 35 runs of the suite failed. After the fixes below, none of 28 did.

| Test | Cause | Fix |
|---|---|---|
| `TestPowerLoss` | Pebble's `MemFS.Lock` acquires the clone lock twice, and deadlocks with `CrashClone`. An earlier wrapper covered only `Link`, and gave the wrong reason: the order of two locks. | One wrapper for `Link`, `Lock` and `ReuseForWrite` |
| `TestUninformedRelayCarriesNothingFromReplacedProcess` | **A product bug**: see [node-replacement.md](node-replacement.md). | The hello has the origin's generation |
| `TestRandomFaultSchedule` | The supervisor sent deferred faults to a resumed process before it listened. | It waits, as for any other fault |
| `TestShedCheckoutsAreRetriedOldestFirstWithinBudget` | The newest batch can end its random backoff first, when nothing older waits yet. | It is submitted later, and a unit test checks the order |
| `TestDamagedDisksAfterLogTruncation` | An sstable was taken as proof of a truncated log. The replica then rightly needed no snapshot. | It waits for the `log_segments` gauge |
| `TestScenarios/backlog` | An unplanned election resolved the held transactions. A forced one gave the same message. | The backlog is rebuilt, and the election counts as a miss |
| `TestScenarios/overload` | The check of the loaded data had the 2 s timeout of shed checkouts. | Preparation has at least 30 s |

On two cores `e2e` takes 9 minutes, and once exceeded the default of 10, so the test command sets a timeout of 30.

An independent review planted bugs behind each changed test, and found that the first wait for the gauge failed on a node that did not listen yet.
