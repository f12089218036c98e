# One failure detector and one leadership score

**Problem.** A dead leader was replaced in 0.3 s, but a slow one kept its groups. Separate rules covered a stalled disk, a leader that
cannot receive, CPU pressure from `/proc/stat` and the return of a preferred leader, and none covered the network.

| Option | Result |
|---|---|
| The slow leader transfers its groups | Not built. At 20 Mbit/s its `MsgTimeoutNow` waits behind its whole backlog. |
| A moving average with a threshold and a holding time | Not built. On paper, a time that ignores one pause of 150 ms acts after 650 ms, too late for a client's timeout. |
| **Followers add up each member's excess latency, and a quorum of suspicions excludes it** | Chosen. Silence is latency that grows, so severe faults take 0.2 s and mild ones longer. |

The excess is measured against a quorum without the member, so a slow node suspects nobody and uniform slowness is not suspect.
The followers ignore the excluded leader, and the existing election does the rest. It favors the longest log, so a transfer to the best score can follow.

## Numbers

`TestSlowMachineDoesNotSlowOthers`: ten simulated machines, 15,000/s, the order leader has the fault, seed 1.

| Fault | Replaced after, ms | Longest wait at a healthy node, ms |
|---|--:|--:|
| 80 ms of delay | 230 | 254 |
| 20 Mbit/s | 230 | 262 |
| Stopped for 80 ms of every 100 | 180 | 227 |
| 10% loss; 3% loss | 300; 430 | 358; 66 |
| 100 IOPS | 580 | 62 |

`TestFailoverKeepsLatency`, 1,500 seeds, median of each run's longest wait in ms. The second column also has the event loop's rounds and the gateway's new resend timeout.

| Fault of a leader | Before | After |
|---|--:|--:|
| Killed | 90 | 48 |
| Paused | 248 | 240 |
| Cannot receive | 270 | 247 |
| Disk stalled | 179 | 37 |

The first row gains from the new leader's announcement (90 to 47 ms in the run that added it), and the last from applying entries before the leader's own sync.

On real processes, with ten nodes and the load on ten cores of a busy machine, one run each:

| Workload | Result |
|---|---|
| Pauses, restarts and zone isolations at 15,000/s | Within the limits; the longest wait at a healthy node was 464 ms. |
| Slow leaders at 15,000/s, before the loss counters and the rules for overload | Stopped and bandwidth-limited leaders were replaced, with waits of at most 396 ms. The p99 afterwards was 55 to 90 ms, against 41 ms before any fault. |
| Slow leaders with all changes, at 7,500/s | Lossy leaders were replaced too. The load generator itself was up to 0.5 s late, so the latencies (up to 2.4 s) decide nothing. |

## Failures and wrong guesses

- **20 Mbit/s still gave waits of 2 s after a timely election.** The old leader's answers trickled in, so no sender saw silence and none asked for the leader.
  Senders now use the age of their oldest message, and a new leader announces itself to two replica sets.
- **Probes do not see packet loss.** With 10% loss on real processes the leader stayed, at a p99 of 95 to 108 ms. With 3% in the simulator, one second in four
  had a p99 of about 150 ms from a single TCP timeout. `TCP_INFO` counts the losses directly, and they are added as latency.
- **Overload replaced every leader in turn:** 100 term changes in 14 s with ten nodes on two cores. Round trips between followers varied from 4 to 150 ms, and each calm
  moment condemned the leader. Three changes followed: an allowance for that deviation, a discount for the leader's own work, and no second replacement before the
  successor's latency has been normal. They were not measured separately on real processes.
- **The delay of a tick does not measure a loop's work.** It showed 10 ms where round trips took 50, because each tick is scheduled from the previous one.
  The longest gap between two flushes, weighted by the process's CPU use, does.
- **100 IOPS took 1.6 to 2.8 s**, even with a margin of 5 ms: a write of 20 ms is barely twice a quorum's latency. A write now counts twice, as it does for a checkout.
- **A healthy link showed 76 ms now and then.** A probe without a new one to echo repeated the oldest, whose hold time looked like lost probes. It repeats the latest.
- **A blocked leader transferred to the same stalled member forever** (one seed in 1,000). After a failed transfer it tries another.

## Saturation

With ten nodes on two cores, load still caused elections. The logs showed the same order each time: a quorum found the leader slow, its successor
went silent under the backlog, and lagging leaders then transferred their groups. A trace of every tick showed why. The leader got 0.2 to 0.5 cores, so
the discount for its own work was 2 to 30 ms, while its ticks were up to 500 ms late and its log writes appeared to take up to 1.2 s.

A node now counts as saturated when a tick is late although the process was runnable throughout. A stopped process is not runnable. The wait for a
core (`schedstat`) counts only on a host with several nodes, since elsewhere it means a busy neighbor. Shedding was not used as the signal: it starts after the first verdict would.

`scenario overload`, one figure per run, on a host with a load average of 65 to 215. A given capacity was 15,000/s, mostly with 200,000 accounts.
Measured capacities were 13,700 to 17,600/s and are underestimates, hence figures above 100%. Steal time was below 1%, except in the last row (22% and 7%), which therefore decides nothing.

| Version | Capacity | Committed | Elections | Median 429, ms |
|---|---|---|---|---|
| Before | Measured | 1.6% | 24 | 1,589 |
| The allowance adds up the late ticks, and is subtracted from the whole latency | Measured; given | 21%; 60% | 4; 4 | 1,114; 381 |
| The same, with the primary Loop run every 10 ms between other steps (dropped) | Given | 0.1% | 4 | 2,621 |
| Subtracted from each part of the latency | Given | 75%; 83%; 159% | 0; 0; 0 | 252; 201; 287 |
| The same, and threads beyond the core count wait without a processor (dropped) | Given | 77% | 4 | 852 |
| The same, with a processor for every Loop (dropped) | Given | 2% | 0 | 5,243 |
| Latency ignored while there is an allowance | Measured | 187% | 0 | 180 |
| **The same, with the allowance following the peak delay** | Measured | 281% of 1,400/s; 0.2% of 9,900/s | 0; 8 | 737; 1,950 |

Four elections are one change of leader. Two of the fourth row's runs also shed the batches of a backlogged connection, which was
dropped: the load has over 1,000 connections, and hardly any holds more than one batch. With that version, 90,000 single HTTP/2 requests/s on two cores committed 22,800/s without an election (2,100/s and 29 before).

- **The sum reached its limit of 2 s under any lasting delay above 4 ms.** With 25 to 37% steal time, pausing a leader then cost waits of 1.3 to 5.2 s. With the peak, and 13% steal time, they were 0.37 to 0.60 s.
  It was chosen for that bound; a comparison on a quiet host is outstanding. Its HTTP/2 run committed 7,800/s without an election, at 3.9% steal time.
- **Wrong guess: every collapse needs elections.** The run with a processor for every Loop had none. Its cause is not known. Suspects are the batches that wait in order for one
  CPU slot, with finished ones behind them, and batches that are decoded before the gateway has counted the earlier ones.

## No trial return

A node with little bandwidth can look healthy as a follower. Only leading again would tell, at the cost of another 0.3 s outage, and a return gains
almost nothing when the successor is in the same zone. So a leader that was degraded stays demoted for 5 minutes, or until it restarts. That includes one that was only paused.

## Kept

- Each group's silence timer, lengthened by the detector's allowance. It covers a leader that steps down on a healthy node, and a set in which fewer than three members can suspect.
- The pacing of catch-up. It limits bandwidth and detects nothing; `failover.md` has the waits without it.
- Load enters the score only through the static ranks, which balance hosts, and the condition `lagging`.

## Open: slow disks on all members

With `fault slow --iops 4` on all five order nodes and the leader killed, reads failed for all of 32 s, with 22 elections. At 10 IOPS there were 31 elections in 20 s.
One leader stepped down 4 ms after winning. The vote timeout, 0.1 to 1.6 s, ignores the time that the vote's syncs take.
