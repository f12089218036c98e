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

New machines, whose generators had at most 3.4% steal time. Each run at 250,000/s lasted 60 s, and a zone lost power for 12 s of it. No request failed, and each audit found exactly the acknowledged orders.

| Groups | p50; p99; longest, ms | p99 of most seconds without a fault, ms |
|---|---|---|
| 5, 1, 2 | 31; 274; 1,982 | 40 to 80, and up to 700 at a trial |
| 10, 1, 2 | 32; 154; 1,226 | 40 to 90 |
| 10, 1, 4 | 30; 86; 630 | 40 to 67 |

**Answers.** With 10, 1 and 4 groups, [now the default](../../decisions/topology/group-counts.md#on-separate-machines), no wait reached 1 s in that one run. A p99 of 50 ms is missed: calm seconds are around it, with a median of 30 ms.
Clients no longer differed by their followers, but these machines had none as slow as the first run's.

**400 nodes formed in 47 s, and collapsed at a zone's cut,** at 15,000 and at 6,000/s. They committed little until the load had ended, and recovered about 30 s after it. The audit of that cluster was not completed.
The machines were 40% busy while idle and saturated at either rate, with a p99 of 200 to 800 ms: at such rates nearly every checkout pays for its own messages.
During the collapse the clients made 7.1 million retries for 310,000 checkouts, and a machine dialed 900 connections a second.

## Third run

**Question, written before it.** In the second run, 400 nodes collapsed at a zone's cut. Do fewer retries, probes and forwarding links end that?
It needs machines whose network costs CPU time, and a cut that drops packets. The same 40 machines are the smallest cluster known to show it.

Three things multiplied the load, and were changed together:

- Each of 46 order groups allowed each client 1,600 retries a second, although it sent that group 33 checkouts. The fixed credit now falls to the rate at which calls join the backlog.
- A client probed each node that had timed out with `/readyz`, which asks every order group. It now uses `hosted=true` above 16 order groups.
- While a group's members were unhealthy, its retries went through any of 400 endpoints, each of which then connected to those members. It now keeps to four.

One cluster, 6,000/s, a zone cut for 15 s, and a timeout of 15 s; one run each. The final audit was clean, but was not compared with the acknowledged orders.

| Client and nodes | Committed/s | Unanswered | Retries | p99 during the cut | Longest wait after the return |
|---|--:|--:|--:|---|---|
| Earlier client | 3,298 | 80,690 | 2,250,000 | The timeout | The timeout, until the load ended |
| **This client** | 5,909 | 46 | 410,000 | 0.5 to 1.3 s | 14 s |
| This client, and a sixth of the link repairs | 5,999 | 68 | 339,000 | 5.3 s at first, then 0.5 to 1.3 s | 14 s |
| The same; 2% of the nodes killed instead of the cut | 5,986 | 0 | 1,100 | The run's longest wait was 1.0 s | |

Fewer repairs were not kept. The limit on all groups' credit together was added later, and did not run here.

**Still open: the return.** For about 12 s the machines were saturated, and nodes logged over 1,000 waits for CPU in 2 s. Handshakes were 13 to 29% of the nodes' CPU time, and 26 and 36 leaders moved back to their preferred members meanwhile.
Which of those holds the waits up is unknown. A run of 1,000 nodes should not be this dense.

**A full mesh from `status`.** After `bootstrap`, each node had 290 connections; after a restart of all, 78. From the code: when a path fails, as it does while a cluster forms, `status` and `bootstrap` fetch the status page's explanation,
for which every node probes every order group. They now skip it above 60 nodes. That change has not run at this size.

## Repeating the runs

[Scaling](../../../docs/operating/scaling.md#running-it-on-your-machines) has the steps. What these runs taught about them:

- Create one cluster directory per variant beforehand. `erase`, `start`, `bootstrap` and `load` take about 10 s on 40 machines.
- Pass `next` as `START`, and run `monitor` beside `run`. A power loss also ends that zone's `monitor`.
- After a power loss that keeps `/dev/shm`, use `reboot` instead of `start`.
- An audit by four generators of 6 cores took 20 to 140 s for 15 to 34 million orders. An order node stored 58 bytes per order of its group and a payment node 31 per charge, so ten minutes at 250,000/s need about 2.5 GB per node.
- Four generators used 1.1 to 2 cores each at 250,000/s. Check their steal time first: one with 50% doubled its own p99.
- Do not use `sample` on hundreds of nodes, because `/metrics` probes every order group.

## Ten minutes, and operations under load

**Questions, written before it.** With the changes from [a hundred machines](hundred-machines.md), do these 40 hold 250,000/s for ten minutes through a zone's cut and another's power loss?
What do a rolling upgrade, a resize and a lost machine cost with 150 million orders, which one machine's disk and cores cannot carry at that rate?

Commit ae48230c, default groups, one run. No request failed. Audits after the ten minutes and at the end found exactly the 150,625,000 and 212,250,000 acknowledged orders, in 245 and 351 s.
[Scaling](../../../docs/operating/scaling.md#measured-rates) has the totals: no wait reached 1 s, and a p99 of 50 ms was missed, at 64. Of 600 seconds, 350 were over 50 ms, and the median one was at 52.
Followers lost 2% to steal time in the median and 15% at most, and the generators up to 13%. Each generator's own p99 was 61 to 70 ms.

| Worst seconds | Event | p99, ms | Longest, ms |
|---|---|---|---|
| 196, 197 | Zone a is cut off | 557; 377 | 746 |
| 396, 397 | Zone b loses power | 582; 360 | 841 |
| 84; 182; 473, 474; 533, 534 | No fault | 145 to 279 | 455 |

Neither return is among them.

- **The roll's 2 s** came when the first zone left the old binary. The inventory group changed its leader in the same second, but the cause is not established. The other five steps cost at most 0.43 s.
- **The resize was refused at first,** correctly: disks of 8 GiB had about 5.6 free, and needed 5.7. The data moved to larger disks, one zone at a time. The load paused for 13 s between its two rates.
  Each order step's progress bar stood at its end for half of the step, while the copy went on from about 90 to 190 million rows.
- **The replacement** sent two snapshots of 1.7 GB. One started again twice, because its group changed its leader, which cost 64 of the 118 s.
