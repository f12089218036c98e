# Event loops that share a thread

**Problem.** At 15,000 checkouts/s the first release's nodes used 11.0 to 11.8 cores, with 150,000 to 196,000 context switches,
9,400 to 14,300 syncs and 54,000 to 66,000 peer writes per second (three runs, 32 vCPUs). Every actor had a goroutine.

| Option | Result |
|---|---|
| One loop for everything | Cheapest, but p50 56 and p99 102 ms at 80,000/s (one run; `X_ONE_THREAD` in 81ed17a) |
| A fixed thread per replica and per share of the clients | The release's wake-ups again at low load. Not built. |
| Parallel phases with a barrier in each round | A replica that blocks would stop heartbeats. Not built. |
| **Loops on one thread, which leave it when it is busy or when they block** | One thread at 15,000/s, and 300,000/s on about 13 |

A loop owns an epoll instance, so moving it moves no connection. The shared thread watches a client loop through a one-shot gate
that stays closed during a round, so a client's write wakes nothing. A watchdog continues the thread in a new goroutine when one step
lasts 20 ms; the blocked goroutine keeps the loop. That needs no hook in the store, and covers `io_submit`, which can wait for the journal.

## What each change gained

| Change | Gain |
|---|---|
| Loops, AIO, rounds, one leader node, HTTP/2 and the loop's transport, together (three alternating runs) | 11.0-11.8 to 1.40-1.59 cores; 15,400-16,100 switches, 2,030-2,280 syncs and 5,000-5,500 writes per second. They were not measured apart. |
| The same with HTTP/1.1 to random nodes | 2.09-2.65 cores, 7,500-8,300 writes |
| A gateway per client loop, and sweeps that slow down with the backlog | The one gateway was 17% of the leader's CPU, on the thread that runs Raft. 300,000/s offered: 156,000-228,000/s committed before, all of it after; other changes landed between the two measurements. |
| A set's leaders on one node, against three (`X_SPREAD`) | 15,000/s: 1,560 against 5,030 syncs/s, and 1.47 against 2.56 cores (one run each, 8 vCPUs). 300,000/s: p50 29 against 41 ms. |
| Eight client loops instead of six | Two loops had two of the client's eight connections each, and were 99% busy. Measured only with the full-batch rule of [rounds.md](rounds.md). |
| The log verified in direct reads of 256 KiB | It had been 6.4% of all CPU at 20,000/s, in bursts of a core for half a second |
| Checkpoints every 5 s instead of 20, half the retained log, processors for the collector, and [followers that apply only commits](../commit/follower-apply.md), together | p99 on 2 cores at 20,000/s: 71 to 47 ms. On 4 cores at 50,000/s: 166 to 46 ms (one run each). |

## Wrong guesses and dead ends

- **That the disk limited 300,000/s.** On tmpfs, p50 fell only from 42 to 34 ms. Stacked rounds and two saturated client loops were the rest.
- **That syncs caused the stalls on 2 cores.** A profile by half second showed first touches of memory, at about 10 µs per page in these
  virtual machines: the log's verifier, sort arrays, write buffers and the page cache. Each stall then made the failure detector replace the leader.
- **Two runs of the spread leaders that showed no difference.** The switch had no effect; equal sync counts revealed it.
- **Smaller reads from clients.** In the simulator they hide the queue in the sockets, where admission cannot see it.
- **`runtime.goyield` before each wait** removes the preemption signal that a waiting loop gets every 10 ms: 7 to 29% fewer switches, but CPU within the noise,
  and a background goroutine could take the loop's processor. Not kept.

## What remains at 15,000/s

By `perf` on 8 vCPUs: replicas and coordinators 19%, waiting in epoll 12%, the Go scheduler and its monitor 11%, socket writes 11%, Raft 9%, log submission 8%,
checkpoints 7%, peer reads 7%, HTTP input 3%. About half is paid per round, not per checkout. The scheduler's share and one group per kind are the next candidates.

## Interleaved experiments

Runs minutes apart differ more than most changes do. These experiments switched a setting in all nodes every 2 s during one run, and grouped the latencies by setting.

| Setting | Result | Kept |
|---|---|---|
| `runtime.goyield` every 3 ms | 300,000/s, three runs: p50 23.3-24.1 to 18.7-20.2 ms. 15,000/s: 3 and 7% less CPU. The earlier verdict above was wrong. | Yes |
| Locked threads with a kernel time slice of 0.3 ms | The same gain at 300,000/s, for 4% more CPU | No |
| That slice for all threads; `SCHED_BATCH`; Reno instead of BBR | No consistent gain | No |
| One thread on a 2-core leader at 60,000/s | 113% CPU against 140%, but p50 48 against 30 ms | No |
| Evicted loops return at once when threads exceed cores | No gain on 2 cores | No |

The watchdog became a `timerfd` that the loop postpones, which removes 50 wake-ups per second and node. It was not measured alone.
Evicting by CPU time instead of wall time was dropped on paper: a loop that blocks on a disk must leave too.

## A step from idle to 300,000/s

The first eviction came after 55 ms, and each later stage of the pipeline needed another window. Three runs each, p99 of the first 2 s:

| | p99, ms | Retries |
|---|---|---|
| Before | 410, 418, 467 | 52,000 to 90,000 |
| All loops leave together if each has a core, and stay out for 150 ms | 227, 190, 205 | 0 |
| With `GOGC=400`, now the setting of a small heap | 111, 99, 156 | 0 |

First touches of memory were a fifth of the leader's CPU in that second.
