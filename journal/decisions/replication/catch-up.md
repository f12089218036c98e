# The Host cuts its own appends

**Problem.** Heartbeats waited behind appends, so a [catch-up over slow links deposed its leader](../../bugs/replication/catch-up-deposed-slow-leader.md).
Pacing by delayed acknowledgements left [three bursts](../../experiments/replication/zone-return.md) at a zone's return, and needed a small window in scaled-out clusters.

| Option | Verdict |
|---|---|
| Smaller fixed limits | Measured earlier: more leader changes. No size fits both 1 Mbit/s and 10 Gbit/s. |
| Heartbeats on their own connection | Not built. They would still wait in a queue that the connections share, and every link and relay would need two. |
| A window from the latency of acknowledgements | Not built. A slow disk looks like a queue, and two followers behind one link would raise each other's baseline. |
| **A window from that latency and the probes' round trip** | Below |

Raft's appends now only extend a range per follower, from which the Host cuts what it sends. One window per member covers all groups of a replica set. It starts at 8 KiB, and is scaled so that an
acknowledgement takes the link's lowest round trip plus 25 ms. If probes are still fast, the delay is the follower's disk, and the window grows. It never falls below three ticks of commits, so load cannot starve a catch-up.
The rate limit stays, but applies to the sends, down to a lag of 512 KiB. A large append that Raft repeats becomes an empty one.

## Results

Simulated, one seed. The quorum needs two members that missed 2 s at 15,000/s.

| Link | Leader changes before, in the first 10, 30 and 100 s | Now | First commit now | First commit in the earlier measurement |
|---|--:|--:|--:|--:|
| 10 Mbit/s | 10 | 0 | 9.6 s | 10 to 11 s |
| 3 Mbit/s | 5 | 0 | 37 s | 30 s |
| 1 Mbit/s | 0 | 0 | 201 s | 256 to 283 s |

Shorter rounds make more and smaller entries, so the last two columns have different backlogs.
The longest wait in `TestCatchUpOfReturnedZoneDelaysCheckoutsLittle` fell from 99 to 53 ms, without the special limits for scaled-out clusters.

## Lost appends

Lost appends stay in the window until a rejection, and the first version relied on Raft's probes for that. A restarted node then stayed `recovering` for 120 s in all its groups.
The first fix covered an idle log. Two more cases were found by reading, and shown by unit tests: Raft's repeated append is no probe while the log grows, and a group whose follower
answers nothing kept the window from the others. A stream now probes after 100 ms without an acknowledgement, and leaves the window after 1 s.

## Entries that exceed the window

An entry can have 256 KiB, which takes a second at 2 Mbit/s. A catch-up of large batches at that speed still had five leader changes in the simulator.

| Option | Verdict |
|---|---|
| Heartbeats and probes overtake fragments in the transport | Not built. They would still wait in the kernel and in routers, and probes that skip the queue no longer show a leader's full link to the failure detector. |
| Arriving bytes count as a heartbeat | Not built. The probe behind the entry is late all the same, and a leader that trickles would keep its groups. |
| **The Host sends such an append in fragments, within the window** | No leader change. The follower's receipts clock the window, and a gap sends the leader back to the first missing byte. |

Entries under 8 KiB stay whole, and so do all entries once the window has outgrown them, which takes a fast link three round trips.

A recovery asks for a new target after 2 s in which its log has not grown, and the new fence restarts the entry's fragments. At 0.5 Mbit/s, a rebooted member therefore received nothing in 120 s.
A fragment now counts as progress, and it takes 90 s (`TestRecoveryOutlastsLargeEntriesOnSlowLink`). Reading found that, in a search for the stall above. 2,500 random seeds with all windows and rates
shrunk to bytes, so that they apply to the simulator's small logs, found no other. Nor did 199 rounds of erased disks, reboots, pauses and partitions on real processes under load, whose longest rejoin took 2.8 s. The cause of that stall is still not shown.

## What the rate costs an empty disk

Two empty disks rejoined in 2 to 6 s, and once in 14 s, where the third release took 0.5 to 5 s. The cause is the rate: at a low load it allows 2.6 MB/s per group, and an inventory group retains up to 32 MiB of log.
That release had the same rate, but sent its first window and the last 4 MiB without it, which covered a young cluster's whole log.

| Variant | Rejoin of two nodes after 20 s at 4,000/s (real processes, a busy host) | A zone's return at 20,000/s (simulated, one seed): p99; longest wait |
|---|---|---|
| The third release | 0.3 and 0.4 s | |
| **64 KiB per tick, down to a lag of 512 KiB** | 1.5, 1.7 and 2.2 s | 30 ms; 53 ms |
| Down to a lag of 4 MiB | 2.1 s | 43 ms; 93 ms |
| 256 KiB per tick | 0.6 s | 37 ms; 73 ms |

The rate stays. It delays no request, and a faster one costs latency at every return of a zone. A rate that follows the spare CPU of both nodes might give both, and was not built.

## Live appends

Appends to a current follower were bounded only by Raft's 2 MiB per group. Simulated at 15,000/s, a follower with 10 Mbit/s had a queue of 1.8 s ahead of its heartbeats.

| Option | Verdict |
|---|---|
| The window for all appends | Not built. A slow disk or a saturated follower would limit the quorum at a peak. |
| The window as soon as one round trip is slow | Not built. One stall of a follower's loop would pace it, and the next commit that needs it could wait 150 ms. |
| **The window for a follower that the quorum has passed, and that is suspect for its round trip** | The queue reached 192 ms once, and then stayed under 135 ms. The checkouts' p99 was unchanged. |

## Limits

- The window holds at least 75 ms of commits, so a link with a tenth of the log's rate still has a queue of 750 ms.
- The quorum's links are exempt. Admission bounds their queues, and their delay is what replaces a leader that lacks bandwidth.
