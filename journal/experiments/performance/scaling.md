# Scaling out

Current figures are in docs/operating/scaling.md. The sections up to "Measuring" describe commit 45eb48a. Everything here is single runs on virtual machines whose speed differs by up to 2
times, so small differences are noise. For lack of time most changes went in together; a gain is attributed to one change only
where it says so. All of them apply only if a database has more than one replica set (`Layout.IsScaledOut`).

## The problem

Ten nodes at 15,000/s used 10 cores, and at 40,000/s 12. A message costs 200 to 400 µs on these machines, tunnel included, and a
checkout in it a few. So the message rate sets the capacity, and the single-set rule "send at once if nothing is outstanding"
keeps that rate at its maximum under any load.

## Steady state

| Step | Measured |
|---|---|
| Hard floors (entries 6 ms, streams 8 ms), one group per set, reads routed to leaders | 30 nodes on 30 cores: 80,000/s at p99 68 ms |
| GOMAXPROCS 4 instead of 2 (alone) | 120,000/s: p99 193 to 116 ms |
| The same at 300 nodes on 320 cores | Collapse at 300,000/s, see below |
| Entries 9 ms, streams 15 ms, no heartbeat after an acknowledged append, `bench --ramp-up` | 420,000/s: p50 79 ms, p99 135 ms |
| Entries 5 ms but read-only entries later, SKU reads through followers, the inventory replica's writes on a second goroutine, prefetch of reservations, `bench --affinity` | 400,000/s: p50 43 ms; 600,000/s: p50 51 ms, p99 176 ms |
| Leaders on the faster machines, and 5 nodes per 8 cores instead of 7.5 | 620,000/s: p99 60 ms; 800,000/s: 82 ms |

The longer floor for read-only entries cut a payment node's syncs from 100 to 67 a second while its floor for commands fell.

The tails were machines, not code: per-generator p99 was 50 to 70 ms for most customer ranges and 150 to 340 ms for those whose
leaders lost 1 to 3.7 cores to the hypervisor. A probe before the start predicts that only partly. In both 1,000-node runs the
machine with the best score led the hot SKU, and lost 1.1 and 1.7 cores minutes later. Leaders that move away from slow
machines by themselves would be the real fix.

Wrong guess: that applying the hot SKU's carts would be the limit. The first estimate, 3 µs per cart, is dominated by cache misses on
cold rows; with 16 inventory groups the hot one needs about 1.5 µs and is 45% busy at 1.21 million/s. Stock allotted to order groups
was therefore not built. The limit is the leader's network: 92 streams and four followers.

Unexplained: in the last 1,000-node run p99 was 109 to 118 ms at any rate from 800,000/s up, alternating every second between about 90 and
120 ms. Stopping the other nodes on the hot leader's machine, or four inventory leaders on slow machines, changed nothing. An earlier
run with 16 ms streams had per-second values of 77 to 96 ms (once 139) at 1 million/s, so raising the floor to 20 ms may have been a mistake.

## Three collapses

1. **Link repair sustained itself** (300 nodes). An overload made every link suspect. Each node then pinged, probed relays for and
   redialed 299 peers, which kept the network full: half a minute after the load had ended, none of the 60 groups had a leader.
   Links outside the replica set now share one repair round per 40 ms, and leader queries have a budget. Later overloads of 300 nodes ended
   with the load.
2. **A full inventory group was never shed** (300 nodes). Gateways shed when their *fastest* write is slow, and carts without the hot
   SKU stay fast. Batches timed out, and clients spread their retries over all nodes. Coordinators now shed by stream, and
   clients keep their retries within the group.
3. **Backlogs deposed each new inventory leader** (1,000 nodes, zone lost at 1.2 million/s). The hot group had 47 elections in two
   minutes, and still no stable leader after the load ended. From the code, not from a trace: 92 coordinators each resent all unanswered
   batches several times a second and released all parked checkouts at once, ahead of the heartbeats. Streams now have a window, a timeout
   resends one batch, and clients dial a silent node slowly. In the next run that group had no election from overload, but its leader was
   outside the lost zone, so its failover at this size is untested. At 300 nodes it took one election.

A returning zone was as bad as a lost one. Delaying the return of leadership (5 to 9 s) did not help by itself: the stall began in the
second of the return, with the catch-up traffic. With catch-up paced, 100 nodes still wait up to 4.4 s (4.2 s before), although the committed
rate now dips to 78% instead of 45%.

## Measuring

One auditor reads about 50,000 orders/s per group and cannot cover 170 million, hence `audit --shard`. Check that all its reports have
been collected before releasing the machines: one of 23 was missing in the 1,000-node run.

Commits measured: 45eb48a at 10, 30, 100 and 1,000 nodes; that change without the pacing of catch-up at 300; 7a25dcf on one machine and in the
first 1,000-node run; 87df6c2 and 44b3fc8 in the ten-machine fault runs.

# Retry storms, slow leaders and relays

Again single runs, each on new machines, which differ more than most changes do. Unless a line says otherwise, its changes were measured together.

## What limits the rate per core

At 100 nodes and 340,000/s (8cd63ac) the machines were 37% busy, yet p99 was 111 to 131 ms. Two of 20 machines steadily lost 1 to 2 cores to the
hypervisor. The first touch of a page costs 15 µs there (4 s per GiB, against 0.6 s), and freed pages go back to the host within
seconds. `GODEBUG=madvdontneed=0` made no difference that could be told from noise (139 against 150 ms), so it was not kept.

Packets of 300 nodes at 700,000/s, estimated from the counters: single HTTP reads 40%, Raft 25%, streams 10%, the 1% of duplicates 9%.

**Wrong guess: the fan-in at the inventory leaders.** At 1,000 nodes and 1.9 million/s, no tunnel averaged more than 59% of its core and no inventory replica
more than 41% of its time. By estimate, stream relays would save about a seventh of all packets and add a hop and a wait, and allotted stock would relieve a goroutine that is
not busy. Neither was built. The earlier tail at 1,000 nodes was probably this instead: a gateway asked all five members for the
leader after 60 ms without an answer, which there is a checkout's normal latency, so most duplicates cost ten more messages.
It now waits 160 ms and asks three.

A starved load generator looks like a slow cluster. At 595 nodes and 1.2 million/s, 18 generators saw a p99 of mostly 55 to 90 ms each second, and the one
that lost 2.4 cores 100 to 530 ms, which set the merged figure.

## Leaders that leave slow machines

| Rule | Result |
|---|---|
| None, 100 nodes, 340,000/s | p99 111 ms |
| Hand over at 8% steal, to the next preferred member with a third of it | 69 and 100 ms, but one machine collected three order groups and an inventory group, and 450,000/s overloaded it (2.6 s) |
| Pressure = other processes' CPU + 3 × steal, gain 20 | 300 nodes on 240 cores: 500,000/s at 64 ms. 2 to 3 handovers a second. |
| Slower estimate, gain 25 | A machine still led 5 of its 7 groups: the same five hosts shared all their sets |
| Sets scattered over the hosts, 2 × steal, gain 18 | 300 nodes on 270 cores: 700,000/s at 83 ms (154 before, on worse machines). 1,000 nodes: an inventory handover every 2 s. |
| No return to the preferred leader under load without the full gain; gain 28 for inventory | 300 nodes: 11 handovers in 70 s. Not run at 1,000. |

Pressure leaves out the node's own process, or a leader would flee from its own load. An order group's handover delays its checkouts by 100 to 700 ms.

## Two-hop forwarding

| Plain HTTP | Direct | Through relays |
|---|---|---|
| 100 nodes, 65,000/s: peer messages/s; p99 | 155,000; 115 ms | 89,000; 86 ms |
| 100 nodes, 45,000/s: p50; p99 | 35; 75 ms | 41; 87 ms |
| 300 nodes, 60,000/s: packets sent per machine; p99 | 16,400/s; 131 ms | 13,900/s; 102 ms |
| 300 nodes on 240 cores, 100,000/s | Collapse to 6,000/s | Collapse to 22,000/s |
| 300 nodes, 700,000/s batched: leader queries | about 350/s | about 30/s |
| 30 nodes, 35,000/s, different machines: p99 | 82 ms | 72 ms |
| 50 nodes on one machine, `verify` at 15,000/s: p50; p99 | 21 to 22; 32 to 34 ms | 36; 52 ms, a miss |

Relays were first on in every scaled-out cluster, until that miss. They now start at 60 nodes, a value between the two sizes measured.
The gain shrinks with size, because a node has only about 300 checkouts/s and relays × leaders links remain. The larger gain is that only the relays
track leaders. The collapsed run with relays reported 404s for acknowledged orders: the test script erased and restarted the cluster while its generators were still retrying.

## The retry storm

One zone cut off for 12 s. "Wait" is the longest of a checkout; 20 s is the timeout.

| Build | Nodes, rate | Wait | Retries | What the trace showed next |
|---|---|---|---|---|
| 8cd63ac | 100, 300,000 | 9.4 s | 2.1 M | The backlog was only 0.3 s of traffic. Backoff made the oldest wait longest, and each retry went through a follower. |
| Retry budget per node, oldest first | 100, 340,000 | 2.8 s; 9.0 s at the return | 1.1 M | Leaders piled up. A leader that stalled for one tick released all catch-up traffic (203 MB/s). |
| Pressure, relays, stricter catch-up | 300, 600,000 | 20 s, 171,000 failed | 9.5 M | Every node queried and dialed every group. The gateways' 80 ms queue limit shrank with each window. |
| Only relays query; scattered sets | 300, 600,000 | 20 s, 16,000 failed | 13.7 M | A follower's budget never earned credit. One generator dialed one node 800 times a second for 20 s: waiters got each connection just before their deadline, and closed it. |
| Budget per group; separate deadlines; extended attempts (5e68654) | 300, 600,000 | 3.3 s | 0.4 M | |
| The same | 595, 1,200,000 | 23 s, 819,000 failed | 33 M | Each replica of the hot SKU shed 17,000 retried *reads* a second, which filled its tunnel. Each duplicate that timed out cost two TLS handshakes. |
| Combined SKU reads, 32 read retries per group, late responses kept (96ade9b) | 595, 1,200,000 | 5.8 s | 4.0 M | |
| 43d245b, cut for 15 s | 1,000, 1,250,000 | 6.8 s | 3.6 M | |

The retry budget alone, which was the expected fix, did little. Sending the benchmark's duplicates to a member of the right group would have hidden the
cost of timeouts, so the workload stayed as it was. The rehearsals at 595 nodes, which had no audit, together cost 40% of the run at 1,000, and the first found what would have ruined it.

## Still open

- At 30 and 100 nodes, single order groups stall for 200 to 600 ms above about 30,000 checkouts/s each, without an election and on machines without steal.
  That sets the held rate. See "Stalls of order groups" below.
- An order group whose leader has just moved can lag for 1 to 4 s, mostly on a machine that has returned.
- A batch is answered with its slowest checkout, so one slow inventory group delays all of them.
- A batch endpoint for reads would remove about a quarter of all packets.
- Clients that do not batch have no retry budget, and their overload of a large cluster was not measured again.
- The hot SKU's group has not failed over at 1,000 nodes. The simulator's logs are too short to trigger the pacing of catch-up.

In the 1,000-node run, the warm-up lost 11 of 32 generators, which checked for rows that others were still loading, and the first measurement
missed its start time and sent nothing. The warm-up's orders are part of the audit.

# Stalls of order groups

100 nodes on 15 machines of 6 cores, and six generators that were not selected. Commits 577d151 and 571ca36, both without profile-guided
optimization, alternated on the same machines, each time from empty disks: a warm-up of 20 s at 260,000/s, then runs of 10 s. Between
the two commits, transfers wait for a successor that has caught up, the DelayPacer's maximum rises from 20 to 40 ms, and `overloadHorizon` from 150 to 200 ms.

| Start, in order | Commit | p99 in ms: warm-up | 280,000/s | 310,000/s | 340,000/s |
|---|---|---|---|---|---|
| 1 | 577d151 | 53 | 57 | | 63 |
| 2 | 571ca36 | 61 | 56 | | 162 |
| 3 | 577d151 | 52 | 56 | | 176 |
| 4 | 571ca36 | 54 | 55 | | 426 |
| 5 | 571ca36 | 56 | | 73 | 71 |
| 6 | 577d151 | 60 | | 85 | 836 |
| 7 | 571ca36 | 475 | 76, run last | 105; 168 | 483 |

No request failed. The commits cannot be told apart: equal at 280,000/s, and at 340,000/s each held once and varied more than they differ.
So the held rate's rise from 260,000/s is not shown to come from the code. Only start 7 was audited: clean, with exactly the 33.3 million acknowledged orders.

The DelayPacer's maximum plays no part in steady state: sampled every 100 ms on all nodes in eight runs at 260,000 to 380,000/s, its interval
was at most 10.2 ms. It was not sampled during the zone loss, and the horizon was not measured by itself.

## Cause

In all three runs of 571ca36 that missed at 340,000/s, an order replica logged `an actor stalled` (100 to 170 ms, often several in a row) in the slow
seconds, and its group had no election in that run. No node logged a paused process or a silent leader outside the zone loss.

A temporary build read the thread's `schedstat` and `getrusage` around each iteration, and logged checkpoints. It locks the goroutine to its thread, which may add
wake-ups. In three runs at 380,000/s (p99 74, 126 and 328 ms), 53 iterations of order replicas took over 30 ms, 2,568 ms in all:

| | In these iterations | At all times |
|---|---|---|
| Waiting in the kernel's run queue | 1,614 ms | |
| Running | 850 ms, of which 351 ms in the kernel, with 11,014 page faults | |
| A checkpoint is being saved on the machine (median 290 ms each) | 60% | 23% |
| Two or more are | 15% | 2% |
| The machine's idle cores, median over 250 ms | 1.1 | 2.0 |
| The machine's page faults per second, median | 13,000 | 6,000 |
| Within 1.5 s of the replica's own election | 1 of 53 | |

So the machine is briefly short of CPU, mostly during a checkpoint of one of its six or seven nodes. In the longer stalls, page faults rose to 25,000
to 50,000/s and the leader often ran a collection of 25 to 120 ms, presumably because the backlog grows its heap, which prolongs the shortage. The link to
checkpoints is a correlation: no run was made without them. The slow machines' leaders collect on the fast ones, which were up to 4.6 of 6 cores busy.

Wrong guesses: handovers, which preceded a few stalls (one of three in another run at 380,000/s) but not most; page faults alone, which are at most a seventh of the time;
and the log's syncs, which took up to 70 ms in those three runs, and rarely.

Not tried: checkpoints on a thread of lower priority, and one checkpoint at a time per machine. The first is not obviously safe, because such a thread
holds `ingestMutex` and the sorter and delays the collector's pauses, and `SaveCheckpoint` waits for the previous save.

## Zone loss at 280,000/s

One run of 571ca36, with a zone of 40 nodes cut off for 15 s. No request failed, but the longest wait was 11.3 s, against 5.0 s at 260,000/s (cdc8392) and
5.8 s at 280,000/s (41cfc99) on other machines. A read took 18.6 s of its 20 s timeout. 577d151 was not run, so a regression is neither shown nor excluded.

All 13 groups that the zone led had new leaders within 0.3 s. But one machine won three order groups and two payment groups, and another three order groups.
Their pressure was 91 to 98%, and iterations took up to 1.1 s. Handovers moved five of those six order groups 3 to 11 s after the loss, and four of the new leaders
stalled too. 10 to 13 s after the return, six order groups moved to two machines of the returned zone, and checkouts waited up to 2.9 s.

Elections ignore pressure, and a pressure report does not include the groups that a machine is about to receive. Counting both is the next thing to try.
