# Feed partitions, long polling and time filters

## Problem

One consumer had to read the whole feed, and to poll it. Saved cursors must also survive a change of the groups.

All timings are single runs of a ten-node `dev` cluster on a shared machine (load 15 to 18 on 32 cores, steal 0.1%), through the Go client, whose decoding they include.

## Partitions

A partition is a range of slots, so it overlaps few groups. A hash modulo N would make every consumer read every group.
A cursor (version 3) lists segments: an end slot, a group and a position in that group's whole feed. Resharding can replace a segment by its successors. Older cursors convert by the order of the groups.

A group's feed did not store an order's slot, so a filter had to read every record: with 256 partitions on 4 groups, 64 times each. An index per partition would cost every checkout a write.
Instead each event now has its slot, in two bytes. Applying a record took 180, 208 and 194 ns before, and 207, 186 and 216 ns after (alternating), which is at most 0.1 µs per checkout over five replicas.

The trap: replicas checkpoint at different indexes, so after an upgrade one has an entry without slots and another has replayed it with them. A cursor's fingerprint hashed those bytes, and would have given 410 after a failover. It now hashes the events without the slots.

A group skips at most 200,000 events per call, and a page ends after a second. It then has `has_more`, because an empty page otherwise means "caught up".

| | 10,800 events | 3.0 million events |
|---|---|---|
| First 100 events of 1, 16 and 256 partitions, p50 | 5.0, 4.9, 3.9 ms | 7.3, 6.2, 9.8 ms |
| The whole feed, one consumer | 0.24 s | 34 s |
| 256 partitions, one after another | 1.8 s | 69 s; longest page 0.33 s |

## Long polling

| Option | Why not |
|---|---|
| The node polls for its waiting clients | A quorum round per poll, and a delay of half the interval |
| Each request waits at the leaders | Calls cannot be cancelled, so a request that one group wakes leaves one at every other. The gateway reads a slow call as a stall. |
| The leader pushes to subscribed nodes | A new message type, and leases to notice lost ones |
| **One `WatchEvents` per node and group** | Chosen |

The leader holds it for up to 500 ms, and answers with the 256ths of the slots that have had events since its token. Another term's token means all of them. The gateway exempts it from its round-trip samples and resends.
A request subscribes before its first read, so it misses nothing. While it waits it holds a goroutine, and neither a CPU slot nor its page's memory.

With 256 waiting consumers, the idle cluster used 2.03 and 1.49 s of CPU in 3 s, against 1.95 and 1.55 s without. An event arrived 1.5 to 1.9 ms (p50; at most 6.6 ms) after its checkout's response.

| Consumers at 15,000 checkouts/s, 2 ms between zones | Checkout p50, p99 | Age of an event on arrival, p50, p99 | Cluster CPU in the run |
|---|---|---|---|
| 0 | 16.6, 22.8 ms | | 23.0 s |
| 4 | 16.6, 21.8 ms | 23, 39 ms | 25.0 s |
| 256, all on one node | 20.0, 34.3 ms | 38, 289 ms | 29.3 s |

Bulk admission paces the 256 to about 4,500 pages/s. A short delay before each reread would make their pages fuller; I did not try it.

## Time filters

The filter scans: 20,000 rows per call, and a second per page. Without a match it took 20 ms for 10,000 orders, and 1.0 s for 3 million (charges: 14 ms and 0.9 s).
A binary search over attempts would be wrong for restored groups, which interleave several clocks, and for earlier releases, whose times can decrease. It would be right from a recorded attempt on. That is the next step if filters are used on hundreds of millions of orders.

## Bulk availability

Each inventory group answers its names with one confirmation and one read of the store. For 1, 50 and 1,000 names, p50 was 1.2, 2.0 and 8.2 ms with 120,000 SKUs, and 1.6, 2.6 and 10.7 ms with 240,000 SKUs and 3 million orders.
