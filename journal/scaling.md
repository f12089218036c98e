# Scaling out

Current figures are in docs/scaling.md. Everything here is single runs on virtual machines whose speed differs by up to 2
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

## Still open

- At 1,000 nodes and 1 million/s, the loss of a zone leaves a retry storm of 52 s. A shed checkout costs its node a full parse, and the
  client retries each one separately. A retry budget in the client is the next thing to try. Two groups were also without a leader, one of
  them for 4 s, just after that load ended; the cause is not known.
- Plain HTTP clients do not scale: 375 checkouts/s per core at 30 nodes and 125 at 300, because gateways cannot batch for so many leaders.
- Stream relays per zone would divide the inventory leaders' fan-in by about 30.
- The simulator covers the floors and the window's batch limit, but its logs are too short to trigger the pacing of catch-up.

## Measuring

One auditor reads about 50,000 orders/s per group and cannot cover 170 million, hence `audit --shard`. Check that all its reports have
been collected before releasing the machines: one of 23 was missing in the 1,000-node run.

Commits measured: 45eb48a at 10, 30, 100 and 1,000 nodes; that change without the pacing of catch-up at 300; 7a25dcf on one machine and in the
first 1,000-node run; 87df6c2 and 44b3fc8 in the ten-machine fault runs.
