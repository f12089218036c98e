# Intermittent test failures

**Problem.** CI hung for ten minutes in `internal/storage/store`, on code that had passed many times. Its log kept only the end of the goroutine dump.

A rerun proves nothing about a failure of 2%. The package was instead run 600 times, 32 at once, and the whole suite three to five times at once on 32 vCPUs.
Eight of the first 35 runs of the suite failed. After the fixes below, none of 28 did.

| Test | Cause | Fix |
|---|---|---|
| `TestPowerLoss` | Pebble's `MemFS.Lock` acquires the clone lock twice, and deadlocks with `CrashClone`. An earlier wrapper covered only `Link`, and gave the wrong reason: the order of two locks. | One wrapper for `Link`, `Lock` and `ReuseForWrite` |
| `TestUninformedRelayCarriesNothingFromReplacedProcess` | **A product bug**: see [node-replacement.md](../../decisions/topology/node-replacement.md). | The hello has the origin's generation |
| `TestRandomFaultSchedule` | The supervisor sent deferred faults to a resumed process before it listened. | It waits, as for any other fault |
| `TestShedCheckoutsAreRetriedOldestFirstWithinBudget` | The newest batch can end its random backoff first, when nothing older waits yet. | It is submitted later, and a unit test checks the order |
| `TestDamagedDisksAfterLogTruncation` | An sstable was taken as proof of a truncated log. The replica then rightly needed no snapshot. | It waits for the `log_segments` gauge |
| `TestScenarios/backlog` | An unplanned election resolved the held transactions. A forced one gave the same message. | The backlog is rebuilt, and the election counts as a miss |
| `TestScenarios/overload` | The check of the loaded data had the 2 s timeout of shed checkouts. | Preparation has at least 30 s |

On two cores `e2e` takes 9 minutes, and once exceeded the default of 10, so the test command sets a timeout of 30.

An independent review planted bugs behind each changed test, and found that the first wait for the gauge failed on a node that did not listen yet.

## With the failure detector

A slow leader is now replaced, so a busy test machine has unplanned elections. These failures are from runs at load averages of 100 to 250 on 32 vCPUs.

| Test | Cause | Fix |
|---|---|---|
| `TestFaultCommands` | **A product bug.** A successor is not suspected until its latency has been normal for a second. One whose disk stalled in that second led forever. | A stalled disk or replica is not exempt; `TestSuccessorWithStalledDiskIsReplaced` |
| `TestRebootedMajorityWaitsForAllMembersOrTrustDisk` | A cluster that was started by hand took the ports of a stopped node. | The tests' ports start at 29000 |
| `TestNodeWithBlockedStandardErrorServesAndStops` | It waited only for the other nodes, so SIGTERM could arrive before `main`. It never checked that the node serves. | It waits for a read at that node |
| `TestStatusPageInBrowser` | It expected the leader in zone a, from which an election had moved it. | It compares the page with the actual leader |
| `TestHAProxyHidesFailuresFromShoppers` | **A product bug:** 429s from an isolated node ([haproxy.md](../../decisions/api/haproxy.md)), and from [a gateway with a few late calls](../../bugs/overload/few-timeouts-shed-shoppers.md). | An isolated node answers 503, and a gateway needs about 64 pending checkouts to shed |
| `TestHAProxyRoutesToLeadersOverTLS` | One 503 from the proxy at a load average of several hundred. Its TLS health checks and fixed timeouts failed a slow host ([haproxy.md](../../decisions/api/haproxy.md)). | Plain checks, and retries with growing timeouts |
| `TestBackupKeepsPatchThatTheClusterHasLost` | Its set-up's `PatchSKU` returned `ErrOutcomeUnknown`, as documented for a patch that applies while its leader steps down. | The tests repeat such a patch, and require a new term as its cause |
| `TestErasedFollowerRecoversDespiteLeadersDamagedFiles` | The leadership moved, and the successor's snapshot replaced the one that the follower was fetching. A race with the old leader's retry was the wrong guess. | It accepts a successor's complete snapshot too, and still failed 4 of 4 runs without the fetch |
| `TestPatchHonorsIfMatchAndIsDroppedWhenAbandoned` | A leader that steps down answers its proposed SKU writes with 503 at once. | The test starts again after a write's 503, and requires a new term as its cause |

The last one was first taken for 5 s without a leader, because the 503 named only the timeout and the status showed no leader. But that status was from the first
term of the election. In 2,000 simulated starts with a stalled first leader, no group lacked a leader for more than a second.

## After 67b5aa4f

| Test | Cause | Fix |
|---|---|---|
| `TestFilesBeyondDescriptorLimitStayReadable` | It counted descriptors once its reads had ended, but they had started a background read-ahead, which opens the file itself. The limit is for descriptors between reads. It failed 3 of 180 runs, and a run of CI. | It waits until the count is within the limit, since cached descriptors never close by themselves. 600 runs passed, and a cache with one descriptor too many fails. Waiting for the store's tasks hung, because verification never ends. |
| `TestEverySequenceOfStartsInOneBoot` | It did not fail, but took 9 minutes beside the marks of 4,000 killed test nodes, which each first start visits. `go test` then spent over 7 more on hashing 2 GB of opened paths for its cache. | CI runs without that cache, and the test no longer adds a visit of its own. |
| `TestSalvageOfDisksCopiedUnderLoad` | The workload replaces its accounts after 300 writes. On a slow machine that fell after the copy, so no source had their initial balances, which `salvage` documents as lost. | The workload keeps its rows from before the copy on. The assertions are unchanged. |

One of 3,000 new simulator seeds (710433, at a193b9c8) reported `decreasing time`. The checker was wrong. A checkout never precedes its hold, so it can have a timestamp from before the clocks were set back, and the checker allowed that.
But a cancellation had taken over such an attempt, and its record names no hold. The checker now allows it the timestamp of any hold of that customer from before a set-back.

## After a start

| Test | Cause | Fix |
|---|---|---|
| `TestReleaseFixturesWithoutLossPassVerification` | It ran `status` once, under a second after the start. The five groups of the order set were moving to their preferred leader, which was a candidate and won. All disks had been verified. | `status --wait`, as in the other tests. A failed verification is permanent, so it still fails. |

## Expected failures that held only for their seeds

Renewing the service time every 2 s shifted all simulated timings, and three tests of known issues failed. More seeds showed that each had depended on its own.

| Test | Failure | Seeds at 0fcbc3bd; at f1ba33b5 | Replacement |
|---|---|---|---|
| `TestZoneLossNearCapacityRaisesLaterP99AsExpected` | A wait of 1.04 s, against a limit of 1 s | 5 of 10 exceed it, up to 1.85 s; 5 of 10, up to 1.61 s | Four seeds. Two must meet 1 s and all 2 s, and a wait over 1 s is a second expected failure. **That limit was never met in general.** |
| `TestBundlesOfConcurrentCustomersExpireLateAsExpected` | 35 late expiries, against a limit of 30 | 76 in 30 seeds, at most 12; 116, at most 35. Without f4e48c03, 94 and 19. | A mean of 20, and 60 in one seed. The rise is probably real; see below. |
| `TestExpiriesOfBundlesStarveDeclinesAsExpected` | Its bug did not show in one of three seeds | It shows in 12 of 12; in 11 of 12 | It must show in the sum. |

A longer interval of renewal would have restored the old timings, and hidden all three.

[A reviewer](review-of-follow-up-fixes.md) (a model) confirmed only the third replacement as equally strict. The first then required just one seed within 1 s, and now requires two.
For the second, 6 of 281 further seeds exceed 30 late expiries, against none at 0fcbc3bd, with similar means. So the old limit may have caught a small regression. f4e48c03 is the suspect; it stays, because it ends 82 to 140 writes without an outcome in another load.

Seed 4012985, at e50c00ba, was the same error one step further. After a set-back, an order took its hold's timestamp, and its refund took the order's, as promised. The checker required the set-back to lie between the order and the refund.
It now also accepts one between the hold and the order, if all three timestamps are equal (`TestRefundMayInheritTimestampOfHold`).

### The limit of a zone's loss, again

[A second reviewer](review-of-probe-patch-and-import-fixes.md#the-changed-tests) (a model) showed that "two of four seeds within 1 s" misses campaigns that are delayed by 4 or 8 ticks, and fails by chance. The longest wait after a cut varies too much for any such limit.
The test now limits four means, over four cuts and two crashes of the zone. A crash needs no detection, so its times vary least. In ms:

| Quantity | Range over seeds | With a delay of 4 ticks | Limit of the mean | The test's mean with 0, 4, 8 and 16 ticks |
|---|---|---|--:|---|
| Last election after a cut | 210 to 290 (44 seeds) | 240 to 400 (24) | 300 | 243, **340**, **405**, **505** |
| Longest wait after a cut | 550 to 1,361 | 518 to 1,300 | 1,500 | 894, 997, 1,039, 1,465 |
| Last election after a crash | 30 to 50 (36) | 40 to 160 (16) | 75 | 40, **110**, **155**, **180** |
| Longest wait after a crash | 157 to 237 | 211 to 399 | 270 | 198, **291**, **348**, **442** |

Each planted delay breaks three limits, and none of those unchanged seeds reaches a limit even alone. The cuts alone would not do: with 4 ticks, 10 of 24 seeds elect within 300 ms. The crashes add a quarter to the simulated time.
