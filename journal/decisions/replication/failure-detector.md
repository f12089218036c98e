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

## Saturation, first design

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

## Slow disks on all members

With `fault slow --iops 4` on all five order nodes and the leader killed, reads failed for all of 32 s, with 22 elections. At 10 IOPS there were 31 elections in 20 s.
One leader stepped down 4 ms after winning. The vote timeout, 0.1 to 1.6 s, ignores the time that the vote's syncs take.

Quorum checks, transfers and the restart of a recovery had the same flaw, so all of them now count the ticks of one clock per set, which slows down with
the quorum's latency. `TestUniformlySlowGroupElectsLastingLeader` passes 100 seeds of each of its 12 cases. On real processes, 4 and 10 IOPS took two and three terms.

- **The quorum's latency alone was not enough.** Idle members measure no disk, and a candidate, the only one that wrote, became the suspect.
  The shorter of the last two writes now stays in a member's latency, and followers assume that the other disks are like theirs.
- **Slow CPUs slowed the clock twice,** once by the latency and once by late ticks: 7 s per tick. It now advances by real time, at most one tick at once.
- **Only candidates doubled their vote timeout,** so voters deposed the winner. The doubling now follows the terms without a leader.
- **Two slow writes in a row condemned a leader** when writes took 0 to 1 s. Slowness now has to last for six ticks of that clock.

## One election instead of two

Under load the longest log won, and then transferred to the best score: three of five `slow` cases had two elections. Followers now forward the missing
entries to the best candidate. All 12 simulated cases and all 12 leader cases of `scenario slow` then had at most one. Dropping the transfer was
rejected, because the groups of a set would stay on different nodes.

## Saturation, second design

The discount for work, the exemption for saturation and the rule for unproven successors became two terms of one allowed latency: load and backoff.
One baseline per set replaced one per member: excluding a member changes the fastest quorum only if the member is too fast to be suspect.
The number of constants did not fall much, because each attempt to drop one failed as below. Steal time was 5 to 25% in all real runs.

| Load allowance | Result |
|---|---|
| Eight times the longest gap between flushes, weighted by that tick's runnable share | A leader with a fifth of its CPU was excused: waits of 2.3 and 3.1 s. The run queue times of its threads had been summed. |
| The longest wait of any thread; the share smoothed over 100 ms | `overload` had 8 elections. A saturated leader's latency was up to 20 times its longest gap. |
| Latency ignored above an allowance of 50 ms | Elections in 1 of 2 real runs and 3 of 6 simulated seeds |
| Above 50 ms, twice the member's own latency is added | 6 of 12 seeds, partly because the first report of an overload came after the verdict |
| **The same; that report clears the evidence, and run queue time is read every 100 ms** | 1 of 12 seeds, in which the leader's log writes took 2.4 s. No election in one real run. |

- **A busy leader whose zone was cut off kept its groups for 0.7 to 0.9 s.** Load does not stop a kernel's acknowledgements, so their absence cancels the allowance.
  `tcpi_retransmits` showed that after 150 ms in only 14 of 52 samples, and `tcpi_last_ack_recv` in 48 of 50.
- **A bound of twice the latency plus four deviations** hid 100 IOPS on a noisy host. It is now the larger of the two.
- **Not solved: a link that is just full.** With two payment groups, 20 Mbit/s adds only 8 ms to the probes, because rounds wait for their answers. The p99 is 65 to 70 ms
  and the leader stays. A healthy leader's round trip has a median of 3 ms and a p99 of 10 ms, so a lower margin would elect under normal load.

## The wait after a kill

It was 146 to 196 ms, against 94 to 99 in the first release. The guess was the election, which took 8 to 14 ms. There were two other causes.

| Cause | Change | Gain |
|---|---|---|
| A killed process waits in `exit_aio` before it closes its sockets | The log uses io_uring, whose teardown is asynchronous | From the signal to the reset: 86 to 138 ms before, 9 to 19 after |
| A new leader's announcement reached only the first gateway of a node | It reaches all | At 3,000/s: 120 to 147 ms before, 80 to 126 after; the release, alternating, 118 to 136 |

At 15,000/s, three alternating runs used 1.90 to 2.09 cores with AIO and 2.01 to 2.15 with io_uring, with 2% more context switches. Their p99 was 45 to 70 and 40 to 49 ms.
AIO stays for seccomp profiles that refuse io_uring. Not built: a second process that shares the address space and so outlives the sockets.
An io_uring write can outlive its process, so a segment is locked before it is reused.

## Open

- With ten nodes on six cores, a restarted zone causes waits of 0.5 to 3.9 s, also when it led nothing. Its replicas replay their logs unpaced on the leaders' cores.
  [Later runs](../../experiments/replication/zone-return-on-shared-cores.md) moved them to other cores.
- Two pauses of a leader gave waits of 472 and 689 ms at 3 and 12% steal time, and two gave 213 and 227 ms after it resumed. Eight traced runs did not repeat the former.

## Silence of a busy leader

With one core per node at 80,000/s, a paused zone's order leaders were replaced after 0.55 to 1.1 s, and its idle payment leaders after 0.27 s. A trace of each tick had two causes.

| Cause | Change | Ticks until a quorum suspects it, in the unit test |
|---|---|---|
| At 65% of a core the longest iteration was 5 to 12 ms, which counted as saturation. The allowance was 270 to 420 ms before the fault, and grew to 1.6 s with the survivors' own backlog. | Silence has an allowance of its own: two round trips and four iterations. Probes wait for no disk and no request. Iterations of over 25 ms keep the earlier rule. | 20 before, at most 8 after; 6 when idle |
| With spread groups, a zone has several leaders. Each replacement raised the backoff of the next: 80 ms, 640 ms, 2 s. | A member that has been silent since before a replacement is no successor. | 84 before, 4 after |

On an idle machine at 90,000/s, the elections then took 0.24 and 0.25 s.

Deferred appends left one follower too few segments to notice 3% loss: over 1 s in one of 12 seeds. Halving the prior count still left one. A node now also announces the loss that all its other links have, and the 12 seeds took 0.45 to 0.88 s
with a variant that used any two links. That variant was dropped on paper, because a lossy zone would make every node look lossy.

The shorter allowance for silence made sudden overloads on two shared cores replace more healthy leaders. Seeds with a failover in `TestSaturationDoesNotKeepReplacingLeaders/shared_cores`:

| Version | Seeds |
|---|---|
| Before | About 1 of 30 |
| With the allowance for silence | 6 of 48 |
| Also 1 s more silence while the shared cores are saturated (dropped) | 4 of 48, with a flaw in the simulator's idle time. It missed slowness in the first 250 ms, before the leader's report arrives. |
| Instead, a tick on saturated shared cores adds at most 10 ms of evidence; and latency cannot use up a saturated member's silence | 3 of 100 |
| **Also the earlier rule while a recent overload's allowance is above 1 s** | 3 of 150 |

In the one remaining seed that was traced, iterations of over a second made the leader's log look blocked.

## A leader of 2 ms was demoted

After all five members had restarted at once, the preferred one won an election and lost the next term, 2 ms later, to a campaign that had started beside its own. That counted as a replacement, so it led nothing for 5 minutes.
A tenure under two ticks no longer demotes. `TestTwoWrongClocksNeitherOpenSaleNorExpireHold` met the race after an unrelated change of timing, and fails without this.
