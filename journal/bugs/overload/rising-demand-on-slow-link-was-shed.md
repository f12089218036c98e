# A rise of the demand behind a slow link was shed

**Found by** an independent tester (a model), as a regression of [the rule for starved leaders](starved-leader-detected-overload-late.md). With 70 ms between zones, a step from 200 to 3,000 checkouts/s gave 16 to 33% of them 429.

**Cause.** Completions follow arrivals after one latency. For that long, the started work grows as steeply as under overload. The rule excluded only latencies above 200 ms, and its test used 400 ms.

**Fix.** A ticket has its start time. An interval is steep only if the measured latency has also risen by a quarter, which a link's does not.

**Rejected,** by reasoning: a lower bound on the earlier latency. The starved nodes take 100 ms too, and a large step looks steep from 50 ms.

**Test.** `TestRisingDemandAtConstantLatencyIsNoOverload`, from 40 to 240 ms. On real processes, three such steps shed nothing.

**Cost.** The detection waits for the first slower answers. `TestOverloadOfStarvedNodesLosesGoodputAsExpected/threefold` requires 3,400 commits/s. Of 32 seeds, all passed before (worst 3,875), and 31 do now (2,951, then 3,984).
A threshold of 112% failed the same seed.
