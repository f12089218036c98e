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

## Where the rate ends

Quiet 32-vCPU machines, 6/2/2 groups, one run per row. The sandboxes met different hosts. 600,000/s is **not met**, and no run held p99 at 50 ms throughout.

| Rate, duration | p50/p99, ms | Node µs; order leader | Steal | Notes |
|---|---|---|---|---|
| 400,000/s, 15 s | 27/58 | 34.6; 15.6 | 0.1% | 4/1/4 groups |
| 450,000/s, 20 s | 28/66 | 37.8; 17.9 | 0.4% | 17 cores, and 2.5 for the generator |
| 450,000/s, 25 s | 30/99 | 37.8; 18.1 | 2.0% | With a fresh `default.pgo`, and profiled |
| 450,000/s, 20 s | 41/160 | 41.2; 19.9 | 0.5% | A slower host, with instrumentation |
| 550,000/s, 15 s | 75/2,818, errors | 33.6; 15.7 | 1.4% | p99 of 56 to 120 ms for 7 s, then overloaded |
| 380,000/s, 120 s | 69/7,471, errors | 42.0; 20.2 | 13.8% | Decides nothing. At 35 to 45 million orders most seconds had a p99 of 33 to 60 ms; 1,633 MiB. |

- **No loop is the limit any more.** At 550,000/s the busiest is 67% busy, the disk writes 460 MB/s, a log append takes 4 ms, and no write buffer fills. But the nodes' threads wait
  14 core-seconds per second for a core while 7 vCPUs stay idle. The first guesses, the admission window and the disk, were wrong.
- **The tail comes in periods.** Per 100 ms at 450,000/s, p99 is 30 ms for seconds, and then 100 to 180 for 1 to 3 s. A collection adds 15 to 20 ms. The periods' cause is not known.
- **A fresh machine's first 6 s overload**, in all three series that began with fresh memory (steal 3.5 to 31%). Ten nodes touch several GiB for the first time then, and the host must back them.
  That alone fails a p99 over 120 s.

The leader's 18 µs at 450,000/s, against a roofline of about 5:

| Stage | µs |
|---|--:|
| HTTP/2, JSON and handlers; 2.2 with a warm cache | 4.5 |
| Coordinator, of which prefetches of its 1,136-byte transactions are about 1 | 4.1 |
| Stores, the inventory participant and checkpoints | 2.8 |
| Waiting, waking and the loops | 2.3 |
| Gateway, RPC and admission | 1.4 |
| Sockets, TLS, Raft and the log | 1.5 |
| Allocation, collection and page faults | 1.2 |
| Compression | 0.7 |

When the host's memory is contended, a prefetched line costs 25 ns and not 8, so the sizes of the per-request objects count after all: halving them would save about 1 µs.
The next steps are that, touching the heap's and the buffers' pages before a peak needs them, and followers that do not apply.
