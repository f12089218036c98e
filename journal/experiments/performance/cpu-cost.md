# CPU per checkout

**Problem.** The roofline's planning figures are 188 µs per checkout with one per request and 115 µs batched, generator
included. On the 32-vCPU machine, latency rises steeply from about 24 busy cores, and a thread costs 1.5 to 2 times as
much there as on an idle machine: applying a payment prepare and its commit takes 1.2 µs alone and 2.5 µs under load.

The host is shared. Its wait for CPU varied from 1 to 360 s per 40 s run, and that decided more comparisons than any
change did. Figures from single runs below are indications only.

The later work is in [event-loop.md](../../decisions/api/event-loop.md) and [apply-cost.md](apply-cost.md).

## Where it goes

Cores, from `perf` over all ten nodes (one run each, three order groups):

| | 15,000/s | 130,000/s, one per request | 220,000/s, batched |
|---|---|---|---|
| Scheduler and wake-ups | 3.4 | 3.5 | 2.9 |
| Peer messages, Raft and the log | 3.7 | 1.6 | 2.1 |
| HTTP: system calls, fasthttp, handlers | 1.0 | 4.9 | 1.4 |
| Participants' apply, on ten replicas | 0.5 | 2.9 | 4.8 |
| Coordinators and order followers | 0.2 | 0.8 | 1.3 |
| Checkpoints | under 0.1 | 1.3 | 2.0 |
| Page faults, GC and the rest | 0.5 | 1.3 | 1.1 |

## What each change gained

| Change | Gain by itself |
|---|---|
| Intervals that grow with the load ([pacing.md](../../decisions/performance/pacing.md)) | 100,000 to 118,000/s committed at saturation (medians of three) |
| The Host and the gateway run in the caller's goroutine; followers apply once per tick | p50 at 15,000/s from 14.5 to about 13.3 ms; measured together |
| Row prefetch, in-place overwrite of buffered rows, shrinking hash maps | 8% less CPU over a sweep of five loads (three runs each); measured together |
| Leaders in one zone ([leader-placement.md](../../decisions/replication/leader-placement.md)) | About 1.5 ms of p50 |
| Three coordinators instead of two ([group-counts.md](../../decisions/topology/group-counts.md)) | 200,000 to 288,000/s committed at saturation |
| `GOMAXPROCS` 10 instead of 32 for ten nodes on one host | 15% less CPU at 150,000/s (one run) |
| Lazy socket deadlines | They were 2.3% of the profile |
| Staggered checkpoints; the default `GOGC` instead of 300 | Peak memory at 15,000/s from 360 to 280 MiB; latency not separated from noise |
| Dropping Raft's empty commit announcements | 8 instead of 16 messages per entry, by count; it was never run without |
| Client sockets read and written without scheduler bookkeeping | p50 at 120,000/s from 39, 36, 38 to 36, 33, 33 ms; CPU unchanged |

## What failed

- **Huge pages for the Go heap** (advising a large freed allocation). Page faults took 1.3 to 2.7 cores instead of 0.8 to 1.7:
  in this kind of virtual machine the host must back all 2 MiB at once. Not kept.
- **Shorter intervals at high load**, to gain latency headroom: every such run saturated sooner.
- **The guess that the in-doubt maps were cheap.** Go's maps never shrink, so one backlog made every later lookup a cache miss.

## Considered and not built

| Idea | Estimated gain | Why not yet |
|---|---|---|
| Followers apply the leader's votes and cancel matching prepares and decisions | 15 µs | Votes would have to be logged, which is a new format and a second apply path |
| Two of four followers receive entries every 8 ms | 0.7 cores | It gives up the fastest-two-of-four quorum |

## Baseline

The tag `baseline` (`3788b19`) is the first commit on which `bench` completed the standard workload: 15,000/s with p50 17.4 ms,
p99 29.7 ms and a clean audit, on a busy machine. On an idle one its p50 was 14.5 to 15.2 ms.
