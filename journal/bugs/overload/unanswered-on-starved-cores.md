# Requests without an answer for two minutes

**Found by** one run of `scenario overload --capacity 35000`, while other processes loaded the nodes' two cores. 2,407 checkouts got only 429s and timeouts for 2 minutes.

**Nothing hangs.** With 20 or 30 busy loops on those cores, on a busy host:

| Load, in batches | Commits/s | Latency |
|---|--:|---|
| A closed loop of 1,500 checkouts | About 1,100 | p99 of 1 to 2 s |
| The scenario's normal load of 8,750/s | About 80 | Nearly every attempt exceeded its 500 ms |
| The same, from 6 s after the loops had ended | 10,000 to 66,000, apart from two seconds | All 300,000 waiting checkouts were answered within 18 s, without an error |

**Cause.** The normal load was itself eight times what such nodes could commit. It runs until the tenfold load has ended, which took 115 s in the failed run instead of 12; a guess is that the second generator's first reads waited behind it.
By then 500,000 checkouts were waiting, and the oldest had reached their deadline. A repetition with 20 loops drained its backlog in 100 s, and just passed.

**Change.** Without `--safety-only`, the scenario now counts a miss, and ends, if the nodes answer less than half of its normal load. The low goodput of nodes that exceed a client's timeout at any load remains,
and `TestOverloadOfStarvedNodesLosesGoodputAsExpected` shows it.

**Undone (U67).** That change turned unanswered checkouts from a failure into a miss, so the scenario again offers the overload in every run. The low goodput is not fixed, and the run beside busy loops was not repeated.
