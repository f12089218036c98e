# Deferred appends

**Problem.** Each round woke all four followers twice and made each sync, although a commit needs two. [Shorter rounds](../performance/overlapping-rounds.md) multiply that cost.

| Option | Result |
|---|---|
| The two worst ranks get their appends every 50 ms (a prototype) | No fallback for a slow member, and ranks say nothing about latency |
| **The two that acknowledge last get them every 20 ms** | 15,000/s, three runs: 1.50, 1.52, 1.43 cores became 1.36, 1.31, 1.31; p50 12.0-12.4 ms became 12.3-12.7; p99 stayed at 17 ms |

The merged appends leave together with a new entry. All four followers then race for it, and the winners are the next to get appends at once. No other measurement is needed.
A commit that takes twice its usual time ends the deferral, and a successor is never deferred.

## The slack that it spends

For up to 20 ms under load, and until the next tick when the load ends, a write is on three disks and not five. The guarantees always assumed three.
A successor that was deferred first gets its missing entries from another follower, which costs a round trip.

The condition was that a failure at a peak waits no longer for it. `TestZoneFailureAtPeakLeavesNoBacklog` without a retry budget, 30 order nodes of one core, one seed:

| Deferral | Longest wait | Shed |
|---|--:|--:|
| None | 1.24 s | 0 |
| While rounds are under 12 ms, up to 64 KiB per follower | 2.57 s | 17,489 |
| **While rounds are under 4 ms**, with the same bound | 1.22 s | 0 |

**Wrong guess:** that the bound in bytes would end the deferral at any peak. Small machines saturate at a rate that never reaches it. Their rounds lengthen instead, so that is the test now.
Large machines keep short rounds at a peak. Simulated at 100,000/s in three seeds, the longest wait after the leader's power loss was 619-651 ms with that deferral and 601-625 ms without;
after the successor's, 252-253 and 249-281 ms. At 15,000/s they were equal. So a set that commits over 192 KiB per tick defers nothing either.

The first version also deferred the second of two writes on an idle cluster. Two simulator tests showed followers without the last entry, for no gain. It now starts after eight appends in a row.
