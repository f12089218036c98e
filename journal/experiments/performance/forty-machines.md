# Forty machines of 2 cores

**Question, written before the first run.** On one machine, nodes share cores and a kernel, and loopback costs almost nothing. Placement sees equal utilizations there, and a paused process is no lost zone.
Only separate machines answer:

1. On 40 machines of 2 cores at 250,000/s, is p99 at most 50 ms?
2. Does a zone's cut or power loss leave a wait over 1 s? The third release waited 23 s.
3. Does placement move leaders away from slow machines, and would several groups per set use the idle followers?

The smallest cluster for that is the one of the target: 30 order nodes, 10 payment nodes and four generators.

## First run

One cluster, single runs, the release before this one's placement changes. The network is a tunnel on the machines' own cores, which takes about as much CPU time as the nodes; its round trip was 3 ms.
A hash of 200 MB took 450 to 1,138 ms on them. Two nodes steadily lost 0.4 and 0.8 of their 2 cores to the hypervisor, and the generators had 0 to 54% steal time, so no figure here is a headline.
No request failed, and both audits were clean, with exactly the 33.95 and 23.5 million acknowledged orders.

| Order, inventory and payment groups | Run at 250,000/s | p50; p99; longest, ms | Notes |
|---|---|---|---|
| 5, 1, 2 | 30 s | 34; 1,032; 2,060 | Each wait over 1 s followed a voluntary transfer. The last ten seconds had a p99 of 42 to 68 ms. |
| 5, 1, 2 | 95 s: a zone cut for 15 s, then another without power for 15 s | 51; 6,947; 10,639 | Elections took 0.1 to 0.3 s. The cut cost 2.6 s. After the power loss, two groups had a backlog for 22 s. |
| 10, 1, 2 | 45 s | 34; 141; 618 | One generator saw 56 ms. The others sent through the machine with the most steal time. |
| 10, 1, 2 | 45 s: a zone cut for 15 s | 39; 129; 826 | |

**Causes.**

1. **A leader of 50,000/s has no slack.** Its loop is 20 to 50% busy when warm. A member that leads for the first time ran at a whole core for 5 s, and its process grew by 257 MiB in 8 s, against 80 on followers.
   A profile of such a takeover on one machine had 14% in the first touches of memory. A transfer back to a recent leader cost 180 ms, and one to a new leader 2 s.
2. **Placement moved healthy leaders.** Two of the fastest machines went on trial because they passed 60% for a second of the ramp. After a failover, the inventory group moved twice in 2.5 s for a better rank, because its leaders were just under 60%.
   With two groups per set, one moved four times in 17 s: its leader also forwarded the other group's requests, and so looked slow.
3. **Clients forwarded through slow followers.** Their rule, twice the leader's latency plus 20 ms, passes a follower that adds 20 ms to the median and 100 ms to the p99.

[Where leaders run](../../decisions/replication/leader-placement.md#on-unequal-machines) has the fixes of the last two.

## Second run

**Questions, written before it.**

1. With those fixes, which group counts should be the default on 40 machines, and on ten? `init` gives ten nodes 4, 1 and 4 groups, and `dev` on a large machine 6, 2 and 2.
2. Do ten nodes per machine form a cluster, and survive a zone's loss and 2% dead nodes? That is the density of 1,000 nodes on 100 machines.
   On one machine, 240 idle nodes already used 7 cores, without a tunnel, and a load on them saturated it.

## Third run

**Question, written before it.** In the second run, 400 nodes collapsed at a zone's cut. Do fewer retries, probes and forwarding links end that?
It needs machines whose network costs CPU time, and a cut that drops packets. The same 40 machines are the smallest cluster known to show it.
