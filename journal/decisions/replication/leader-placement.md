# Where leaders run

**Problem.** At 15,000/s the median latency was 14.5 ms against a target of 12. A checkout crosses zones four times:
gateway to coordinator, coordinator to participants, and the two quorum rounds. With leaders spread evenly, at least one
participant is nearly always in another zone than the coordinator.

| Placement | p50 at 15,000/s, three runs on a quiet host |
|---|---|
| Spread over all nodes and zones | 14.5, 14.3, 15.4 ms |
| The same, with actors run inline ([cpu-cost.md](../../experiments/performance/cpu-cost.md)) | 12.9 to 13.7 ms (two runs) |
| All preferred leaders in one zone (without reads) | 11.5, 11.9, 11.5 ms |

**Chosen:** one zone, for clusters with one replica set per database. Losing either other zone then causes no election.
The cost is that two of the five order nodes do all leader work, which is about 4 µs of each checkout's CPU.
Larger clusters spread their leaders, because capacity is why they are large.

## One node per replica set

The event loop shares a write and a sync among the groups that one node leads, so all groups of a set now have one ranking.
It is derived when `cluster.toml` is read (`config.rankLeaders`), because the order of a group's members gives its Raft IDs, which stored
votes name. In the smallest cluster the second rank is the other node of the leaders' zone, so that one node's failure keeps
both leaders in one zone. Elections skip silent members, so the loss of that zone costs no additional rank.

In the simulator with costs, at 15,000/s and before the event loop, a successor in another zone raised the median from 10.5 to 12.8 ms.

## Placement by load

**Problem.** Ten nodes with one core each did not hold 50,000/s, and stalled for seconds without a fault, on 2.5 cores in all. The suspects were the collector,
checkpoints, blocking system calls and admission. CPU time by node and second showed none of them: the order leader was at 100% of its core from about 55,000/s,
and its followers at 20%. The stalls were the [backlog of that overload](../overload/backlog-after-failure.md#on-real-processes). In its profile the collector had 2% and checkpoints 3.5%.

Figures are single runs on a busy host with at most 0.5% steal time, unless stated. Utilization is that of the order nodes.

| Leaders | 10,000 to 15,000/s | 45,000/s | 120,000/s |
|---|---|---|---|
| One node | 43% and 4 × 12% | 72 to 87%; p99 46 to 95 ms | Not reached; 60,000/s commits 40,000/s |
| Always spread | 5 × 37% | 5 × 47%; p99 41 ms | 5 × 80%, and an overload after 6 s |

Always spreading doubles the CPU time at a low load, because each leader pays for its own rounds. With later savings per checkout, spread leaders
had a p99 of 44 ms at 120,000/s. [The failure runs](../overload/backlog-after-failure.md#on-real-processes) have the figures of an idle machine.

**Decision.** Each member announces its utilization in its probes, and all compute one plan from them (`replication/placement`). The plan is a term of the existing
score, so elections and transfers follow it without a message of their own. No metadata group is involved, so it works while that is down.

| Question | Options | Chosen, and why |
|---|---|---|
| What is load? | The process's CPU time; the busy share of its cores | The cores. That includes the kernel's networking and steal time, and nodes that share cores report the same value, so they never spread. `/proc/stat` is read only while a member is over 15%. |
| When do groups return to one leader? | A low utilization; a low growth of the logs | The growth, relative to that at which one leader was busy. The table shows that spread nodes at 37% can mean one leader at 43%, or at 70%. |
| Who decides a failover's successors? | Measured utilization; fixed weights by slots | Weights. All survivors then agree, and one election suffices. Rank alone would give all orphans to one node. |
| What is speed? | A microbenchmark; a model of a leader's cost; equal work compared | Equal work. A benchmark would make a leader look slow for its own hyperthread. A model's error (a payment leader costs 1.4 followers, an order leader 2.2) exceeds the differences that matter. Neither was built. |
| A sole leader has no peer | Assume the median; try another member | One trial when it is busy for the first time or saturated, at most once in 5 minutes. It also frees a saturated leader on a slow link. |
| A leader that was paused is demoted for 5 minutes | Keep that; a backoff | While spread, 1 s, and eight times as long after each repetition. Otherwise a returning zone would lead nothing. |

Wrong guesses, each found in a real run:

- **That an inventory leader should always be alone.** With a zone down, five groups have three nodes. Moving an order group off the inventory leader 70 ms after the election added
  a transfer to the backlog. Doing it 6 s later was followed by a p99 of 57 to 93 ms instead of 28 to 46, at 90,000/s on an idle machine (one run): every commit then waits for two busy nodes instead of one.
  Such a move now needs 80% at its source, 20 points less at its target, and 2 s without another change.
- **That one second of utilization compares two leaders.** The one with the failover's backlog looked slow, and its group moved twice. Leaders are compared after 4 s, and only above 40%.
- **That ticks measure time.** A paused member's first tick covered 15 s, so it ended the spreading, or started it, for the whole set.

## On unequal machines

[Forty machines](../../experiments/performance/forty-machines.md) showed that a transfer at peak can cost more than the leader that it removes, and that what differs most between machines is steal time.

| Change | Why |
|---|---|
| Steal time per unit of work, relative to the set's least, counts as slowness from 30% on | It needs no peer with equal work and no trial, and forwarding does not change it. A follower's comparison is capped at 30% for that reason, so a machine with 140% tied with the healthy ones that forwarded. |
| A leader over 40% keeps its groups, unless it is over 60% and more than 30% slower | The bound was 60%, and the usual leader ran at 55 to 60%. It also kept the mark from its time as a forwarding follower, and so handed over in the middle of a failover. |
| The first trial needs a mean of 60% over 4 s | A ramp or a collection passed 60% for a second on the fastest machines. |
| A busy leader's routes name the followers to avoid: those that lead, lag or are very slow | A client cannot tell a slow follower from a slow group without sending through all four. |
| An order group leaves an inventory leader from 60% on, for any member that is not busier | At 80%, every failure of the inventory leader left it sharing. This reverses half of the first wrong guess above, whose evidence was one run. The delay of 2 s stays. |
| A very slow leader takes any better member that has caught up | In the simulator it waited 5 s for the planned one, which its own slow link kept 60 entries behind. |

Wrong guess about that last case: that the trial started too late. It had started, and two other thresholds for it changed nothing.

Nodes now also [fault in their memory](../storage/prefaulting.md) before a peak. In the [second run](../../experiments/performance/forty-machines.md#second-run), with all of this, a transfer to a new leader at 50,000/s cost 0.1 to 0.7 s instead of 2 s.
Sole leaders still had their one trial, in six of eight sets. With two groups per set, they spread instead.

**Under `check`.** Ten processes with a core each, on a crowded host, ran 70,000/s while two successive inventory leaders were killed and then restarted. The history was clean, and 8 s after each kill the inventory leader led no order group.
That host overloaded them, so the run gives no latency. `sim/placement` runs the random faults while leaders spread and move.
