# The order leader's CPU time

**Problem.** The order leader took 19 of 41 µs per checkout, and 420,000/s failed with half of the cores idle. The plan was shards: a group's connections,
gateway and coordinator on one thread, with direct calls and pointer-free state.

Unless a line says otherwise, the machine was shared and busy (load 15 to 50 on 32 vCPUs, steal under 1%), without profile-guided optimization. Equal runs differed by
10 to 30% in total, so single changes are judged by their own stage in a profile.

## What memory costs here

| Access | Time |
|---|---|
| A dependent load within 512 KiB | 9 ns |
| The same within 2 to 32 MiB, with or without huge pages | 220 to 280 ns |
| A random object of 1 KiB: no prefetch; prefetched 8 objects ahead; in sequence and prefetched | 760; 123; 106 ns |
| First touch of a page: backed by the host; not backed | 3; 15 µs |

So whatever has left the L2 cache costs 250 ns per *dependent* miss, and 8 ns per line otherwise. A request's state always has left it by its next step.
That changed the plan. A flat, pointer-free transaction of 256 bytes would save about 70 ns per visit, or 0.3 µs, and needs a second copy of the commit logic. The
encoding between gateway and coordinator is 0.2 µs, and streams. Four forgotten dependent misses cost more than both.

## Changes

| Change | Gain by itself, per checkout |
|---|---|
| Gateway: responses in chunks with a prefetch pass per pointer level; sweeps skip calls under 40 ms; no `OnStart` closure for single requests | The gateway's stage 2.2 to 0.7 µs |
| Admission's owner counts are prefetched | Its stage 0.95 to 0.42 µs |
| The client keeps a group on its own connections, so a gateway loop talks to one coordinator | Leader at 350,000/s: 14.7 to 13.4 µs with 4 order groups, 17.5 to 15.1 with 8 (one run each) |
| Votes prefetch their own attempts, and a transaction only for its last vote | `receiveReply` 1.6 to 1.2 µs with two inventory groups |
| Pending calls in blocks, not in an array of four times their number | Page faults in a backlog were 1.5 µs, and left the profile's top 50 |
| Connections go to the least loaded loop, not to the one with the fewest | Two loops had been 87% busy beside two idle ones |
| Free lists shrink, and the heap's room follows scan work times allocation rate | A collection every 0.5 s became one every 1.8 s. Marking still takes 20 to 35 ms. |

Connections per group give most of what shards would: large batches between two threads. [Placement](../../decisions/performance/thread-placement.md) puts both on one thread
while they fit. Fixed shards need at least eight order groups for 600,000/s, since one costs 11 µs per checkout, and that many groups cost 0.2 cores more at 15,000/s.

## What failed

- **Interrupt moderation**: a thread sleeps until 0.5 to 2 ms after its last iteration began, and nothing wakes it. With idle cores it saved 1 to 4 of 50 µs, for up to 15 ms of p50.
  Switched every second within one run on saturated cores, five settings gave 37.0 to 38.7 µs: saturation makes the same batches. So it adds no capacity. Not kept.
- **Room in the heap by allocation rate alone.** Followers allocate 200 MB/s without pointers. Their larger heaps only added page faults to the first seconds of a peak.
- **The guess that cold instruction caches dominate.** Doubling the batches lowered a gateway loop from 43 to 41%.
