# A flood of batches starved the gateway's answers

**Found by** `scenario overload`, once its generator kept up. The first 1 to 1.5 s committed almost nothing, and some runs stayed there until the load ended.
Ten nodes shared two cores of a busy host, and got 450,000 to 550,000 checkouts/s in batches over HTTP/1.1. Equal runs committed from 1 to 162% of that given capacity, so each cause was identified in counters of every 100 ms.

## The generator was late first

| Cause | Evidence | Change | By itself |
|---|---|---|---|
| First touches of 1.2 KB per unanswered checkout, at about 18 µs per page | A quarter of its profile | It touches that memory before the start | p99 of its delay: 9.3 s before; 3 to 150 ms afterwards, in runs that did not collapse |
| Two heaps per group in the client's monitor | `BenchmarkShedCall`: 2,020 to 2,900 ns | Buckets of 1 ms, of which only the first is sorted | 1,080 to 1,190 ns |
| The monitor held the budget's lock for its whole tick | 320 s of lock waits in 10 s | The readers only append under it | 15 to 30% less in that benchmark, which has no contention. The waits were not measured again. |

**Failed:** touching and freeing a large buffer beforehand. On a quiet machine the generator was still 2.9 and 3.3 s late, probably because the runtime had released those pages.
Reserving the memory after connecting let the client's routes expire, so the first 85 ms went to all ten nodes.

## Two bugs in the node

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| A body over 64 KiB counted only as its last chunk until the gateway had it | 72,000 checkouts were decoded for 8,300 answers, where the rule allows about 33,000. This probably explains [the earlier 88,000](../../decisions/overload/admission.md#two-shared-cores-after-leader-placement) too. | All chunks count. The peak was then 17,000 to 19,000 pending calls in two traces that also had the detector below, against 23,000 to 64,000. | `TestUnstartedWorkCoversAllChunksOfBatch` |
| The gateway got one step of 2 ms for each poll of its sockets, and a poll of thousands took 100 ms | 30,000 calls stayed pending for a second beside idle leaders. A leader's 429 reached the gateway's limit 350 ms late. | The loop reads no sockets until the gateway has finished its batch of messages | `TestGatewayFinishesItsBacklogBeforeClientInput` |

With both, 14 runs committed 3 to 119%, and before them eight committed 1 to 162%. **That shows no gain;** the host's noise is larger than any.

On the final build, with a measured capacity, three runs committed 100, 1 and 34%. `retries/tenfold --capacity 50000` alternated with the earlier build on the same busy host: 49, 39 and 35%, against 45, 38 and 55%.
The earlier build's generator was 0.7 to 1.2 s late in those runs, and this one's within its limit. Neither scenario ran on a quiet machine afterwards.

## Not kept

A gateway that detects the overload in its own undecoded batches, with the leader's detector (commit c3d2610f). In one trace it limited the gateway after 300 ms, and no leader shed anything.
Alternating runs committed 37, 119, 67, 14, 108 and 61% with it, and 117, 5, 92, 5 and 61% without. It also spares single checkouts entirely, which the scenario does not expect.

## What remains

**These fixes did not raise the goodput.** On a quiet machine, c5970628 committed 45, 74 and 60% of 75,000 to 83,000/s, with a generator at most 0.4 s late. Earlier builds had 52 to 74%, with one that was 2 to 3 s late.

A collapse sustains itself through connections. The load includes 5,400 reads/s over HTTP/1.1. Once they are slow, each needs a new connection, and each timeout closes one.
In a profile of that state, accepting and adopting connections took 30% of the two cores, the Go scheduler 12% and applying 7%. A healthy start had 0, 3 and 32%.
Not tried: accepting in the event loop, which would save the runtime's registration and the duplicated descriptor; and a client that dials more slowly while nothing is answered.

In 5 of 24 runs, the p99 of the normal load before the overload was 1.8 to 4.2 s. All five had a setup of at most 9 s, where others took up to 22, so prefaulting that was still running is a guess.
