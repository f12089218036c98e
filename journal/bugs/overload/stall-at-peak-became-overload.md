# A short stall at peak became a lasting overload

**Found by** the first timeline of a [collapse](../../experiments/performance/sustained-peaks.md). At 450,000/s on a quiet 32-core machine, a 180 ms delay of the disk became 3 to 4 s with a p99 of 1.5 s.
One overload lasted 40 s at 380,000 commits/s, while the same machine held 500,000/s on tmpfs. Pausing the order nodes for 300 ms reproduces it: on 16 cores that held 290,000/s,
commits then stayed at about 270,000/s until the run's end.

Four mechanisms kept the goodput below the load. Figures are from single runs on a crowded machine, or from deterministic tests.

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| A leader took the stall's backlog for an overload. The queue grows while the node reads its sockets, and one slow interval overstated its wait. | It began to shed 270 ms after a pause of 180 ms, with 170 ms of work pending | The demand must also have risen by a quarter, over a time that includes the stall | Simulated at 90,000/s: 0 shed, against 27,000 |
| A gateway's first limit was what had been answered in the last 100 ms, which a stall empties | Limits of 270 to 1,700 calls, where 100 ms were 3,800; 85,000 commits in the second of a 300 ms pause | At least the mean of the last second | After 400 ms, over half of the usual rate instead of 2% |
| The Go client's retries displaced its new calls. A retry's answer funds another, and new answers add a quarter, so the loop settles where a third of all attempts is shed. | 130,000 refusals/s at 290,000/s. Each costs the client about as much as a checkout. | A shed first attempt takes back four retries | In a 1% overload, under 10 refusals per 100 new calls instead of 52 |
| `bench` grew its ring of requests to the rate times the longest wait, and read each new page before it wrote it | 5 GB and 1.7 s late. Page faults were 37% of its time, mostly TLB shootdowns for the replaced zero page. | The ring grows only when half is in flight, and populates its blocks | Faults take 1% after a stall |

The leader's hash maps and object pools had the same faults, for 2% of its time after a first stall. They now clear new memory.

## What failed

- **A ring of fixed size with a `sync.Pool` behind it.** Waiting calls filled the ring, so every new one took eight cache misses and then a cold object.
- **Wrong guess: the queue in the sockets starts the shedding.** Log lines at each signal showed only the leader's.

**Tests.** `TestShortStallAtPeakShedsNothing` (loadsim), `TestBacklogOfShortPauseIsNoOverload`, `TestFirstLimitAfterShortStallAllowsMostOfUsualRate`,
`TestRetriesDisplaceFewNewCallsInSlightOverload`, `TestRingMemoryFollowsRequestsInFlightAndNotLongestWait`.

With ten idle cores, [alternating runs](../../experiments/performance/sustained-peaks.md#timelines) showed no clear gain, because the earlier build recovered too.

**Cost.** If the capacity falls while the demand stays, shedding starts only once retries raise the demand, or after 2.5 s. Until then requests wait, newest first.
