# The fixed cost of rounds

**Question.** Can 15,000 checkouts/s have a p50 of 10 ms on 1.5 cores? [Earlier attempts](../../decisions/performance/overlapping-rounds.md#10-ms-on-15-cores-is-still-missed) had 9.2 ms on 1.8, or 10.5 ms on 1.4.

**No.** All figures are of a shared machine, on which the same work takes a quarter longer. The settings alternated every 2 s in one run, with logs on a disk that other clusters also used.

| Setting | p50, ms | Cores |
|---|--:|--:|
| **Two overlapping rounds** | 13.0 | 2.30 |
| No overlap, with appends still deferred | 14.7 | 1.83 |
| That, and clients are read every 2 ms | 14.3 | 1.98 |
| Overlap, and deferred appends leave every 40 ms instead of 20 | 13.7 | 2.33 |

So a fifth less CPU time still costs 1.7 ms, and the goal has 1 ms to spend on a sixth.

## What stands in the way

The nodes' samples in `perf`, in percent, at 410 rounds per second:

| Part | Two leaders | Eight followers |
|---|--:|--:|
| Applying entries, the coordinator and participants, checkpoints | 16 | 10 |
| The Host, of which the Raft library is about half | 8 | 10 |
| Socket writes, with the receiver's TCP and wake-up | 8 | 6 |
| Socket reads, TLS and frames | 3 | 4 |
| HTTP and the gateway | 5 | 0 |
| Log writes and the watermark | 3 | 7 |
| Waits in epoll, and the Go scheduler | 2 | 6 |

Rounds are over half, in five parts of which none exceeds 18%. The goal needs 17% of the whole, such as all of Raft.
A raw system call for `io_uring_enter` could save part of the scheduler's 2%. It was not tried, because a frozen file system would then block the collector, and with it the heartbeats.
