# A simulator with costs

**Problem.** Six designs for overload were tuned against noise: a control that changed nothing measured 17%. Large clusters could
be tried only a few times.

**A second package.** The first simulator hashes every replica's state after each entry, keeps sorted slices as tables and a
bit per node in 32 bits. None of that reaches millions of checkouts or 1,000 nodes, and its random delays are what finds bugs. `loadsim` shares the engines and nothing else.

**Parallel and deterministic.** Each machine has its own event queue and random source. They advance independently for the least
network delay, and then exchange events in a fixed order. 950 nodes at 1.5 million checkouts/s took 190 s for 2 s on a busy host.

**Speed.** Half of the time was the store's maps. Tables that the workload never reads are now charged for and discarded. Letting followers
skip their entries would gain more, but would run other code than production does.

## The first release's failures

With the pacers and the old admission, ten nodes of 2 cores, 15,000/s. The real figures are from small machines at 10,000/s.

| Fault at one leader | Real | Simulated |
|---|---|---|
| 80 ms of delay | p50 from 38 to 240 ms, no change of leader | From 8.5 to 168 ms, no change of leader |
| 100 IOPS | p50 125 ms | 36 ms |
| 20 Mbit/s | Waits of 7 s | 130 commits/s in the second second; waits reach the clients' limit of 3 s |
| 10% loss | Waits of 2.2 s | Waits of 450 ms, and five changes of leader |
| Three times the capacity | Half of the capacity (tenfold, batched) | 229,000, 151,000, 6,700 and 0 commits in four seconds |

## Wrong models

- Loss with fast retransmits alone gave a p99 of 19 ms at 10%. What hurts is the window of four segments, which leaves nothing
  to reveal a lost retransmission before the 200 ms timeout.
- Client sockets were first read for 2 ms per iteration. The real loop reads 256 KiB from each connection, which starves the
  replicas on its thread; only the faithful version showed that.
- Shared cores were first given to threads for a whole iteration in turn, so followers waited behind a leader's 30 ms. The kernel preempts;
  an iteration is now stretched by the number of runnable threads.

## Calibration

Costs from the microbenchmarks gave 0.95 cores at 15,000/s, and the real nodes used 2.05 (steal time 0.4%): caches are cold after
each wake-up. With fixed costs 2.3 times as high the simulator gives 1.64 cores, and 3.5 against 4.9 at 100,000/s (steal 1.3%). The rest is
presumably checkpoints and garbage collection, which are not modelled. The costs of small machines have not been compared with real runs.
