# Timeouts kept the last units of a bundle unsold (N144, N12)

**Found by** a rerun of the [first fix's](bundle-livelock.md) case (by a model). A sweep in the simulator then found the second and third cause.

**Symptom.** Without a fault, the last 1 to 43 units stayed unsold for as long as carts arrived, and almost all of those got 503. After a stall of its queue, a single SKU did the same.

**Causes.** The argument for progress ignored timeouts.

1. An attempt's timeout counted from its start. Once the first SKU's queue was 1 s long, its winner had no time left for the next queue.
2. The oldest prepares of such a queue have their aborts in transit. Each abort freed the unit for the next of them.
3. A stream's round trip omits resent batches, so it never learned a latency above its initial 100 ms. The stream then counted as unreachable during most of each heartbeat, and a cart needs all its streams at once.
   With 250 ms links and six groups, some runs started no attempt in 30 s.

**Fix.**

- Each stage and each wait in a queue has its own timeout.
- Freed units skip the debits that have waited for half of their coordinator's timeout, if later ones can take them all. No new prepare passes a waiting debit that fits.
- A cart that prepares its groups in order sends its timeout, and precedes the others in a queue once it holds an earlier inventory group.
- A stream is reachable for twice its steady latency, which includes resends.

**Why contention ends.** An attempt that prepares in any other order aborts at its first queue after a reservation, and retries in order. Such a retry keeps its position in the first queue, and a freed unit reaches a live attempt.
Take the ordered attempt that holds the most groups. At its next group, only other ordered attempts precede it. The reservations there belong to attempts that will not wait again, and end within a few vote latencies.
Its timeout is ten of those, starts at that queue, and does not depend on the number of groups. So it, or one that precedes it, gains a group, and finally commits. This assumes that the coordinators' latencies are within about a factor of three, or else it holds for the slowest.

Seconds until 20 bundles were sold in the simulator, under continuous arrivals, for two to four seeds each:

| Groups, link delay | Before | The first three parts, with the timeout sent only by carts that hold a group | All |
|---|---|---|---|
| 1, 5 ms, after a stall | 5 and 14 answered orders in 20 s | 0.1 | 0.0 |
| 4, 25 ms | 19 answered orders in 20 s | 0.9 | 0.9 |
| 4, 150 ms | Not measured by the stock | 2.6 to 5.4 | 6.7 to 8.1 |
| 6, 250 ms | No answered order in 20 s | No order in 30 s in 2 of 3 | 17 to 20 |
| 3, 400 ms | No answered order in 20 s | No order in 30 s | 17 to 22 |

At 150 ms, the third cause had throttled the competing carts, which was faster when any attempt started.

**What failed.** Without the timeout in its first prepare, an ordered retry was skipped after 500 ms in favour of new carts, and two of four runs at 250 ms left one unit for 30 s.
A debit that inventory expired was first retried in order, so bundles behind a unit in doubt kept their other SKU for longer, and `TestBundlesBehindUnitInDoubtReserveNoOtherSKU` failed. It now retries as after its own timeout.
I had blamed that failure on priority in the first queue, and removed that to no effect; it stays removed, because it lets bundles pass single buyers.

**Tests.** `TestLastBundleSellsOverSlowLinks`, `TestLastUnitSellsAfterStallOfItsQueue` (sim). The original case, with 10 ms between zones and 25 nodes on three cores, sold out 25 of 25 times. The previous release stalled in 1 of 5.

**Cost.** The last units can go to a later buyer than the longest waiting one. A participant that fails while it is slow is noticed after twice its latency. The prepare's new field needs cluster version 2.
