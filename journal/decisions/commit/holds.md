# A hold is a committed purchase, and its expiry a release that the leader requests

**Problem.** Without holds, 1,000 of 1,500 simulated shoppers passed card authentication and were then declined.

## The hold

| Option | Result |
|---|---|
| A long prepare | Reads of the SKU would wait for minutes, and a takeover, a backup and a resharding for every hold. |
| Rows of holds at inventory | A cart spans groups, so its end needs a coordinator anyway. Purchase limits are counted in the order group. |
| **A record in the order group. Inventory sees a purchase, and later perhaps a return.** | Chosen. No participant changed. The hold's checkout needs no inventory group, and works while that is down. |

The checkout and the release lock the hold and then read it, as partial refunds do with their order. A release has a key that no client can send, so duplicates, replays, backups and salvage
needed no case. Releasing a used hold stores a decline under that key, which cost less code than an unstored answer.

A stock can be refilled to 2^53-1 while units are held. The hold first stayed active until there was room, which a tester showed to block its other lines for ever. Now the release is repeated, writes off
that SKU's units and records the fact. Declining the refill instead would need a count of held units at inventory.

Participants do not store a hold's request. That would add a row per line on five replicas, only so that salvage could recover a hold that has usually expired by then.

## The tables

The store has no delete, and a hold can live for a day, so memory is no bound.

| For the limit of 100 and purchase limits | Result |
|---|---|
| All active holds in memory | About 64 MB per million, without a bound, and either in every checkpoint or loaded in every failover |
| An index of holds and ends by customer | Writes only, but a count reads the customer's whole history. |
| 100 numbered slots per customer | Writes only, but the number is in the record, and two merged histories collide. |
| **One row per customer, changed on apply** | Chosen. One read per count. Each replica pays a read per hold and per end, 2.5 µs on a busy machine. |

A hold and its end cancel each other in that row, so a restore may load records in any order. A second table has each hold's state in the order of expiry.
The leader logs the time before which all have ended. A restore counts the holds and ends without a counterpart, per minute of expiry, and the leader logs the first such minute.
A signed sum would let an end without its hold hide an active one. The counts are only in memory: a leader that has restarted during the restore scans all old holds.

## Expiry

The first idea was to decline a checkout as soon as its time passed `expires_at`. A later read would then show the hold as active, or would itself need the clock.
Instead the checkout starts the expiry and is resent. It waits while inventory is down, as any checkout of that SKU does.

One scan would let the holds of a failed inventory group delay all others, so a second one repeats failures. They alternate, since a steady stream of expiries starved the second.
A fixed window of 512 expiries per group bounds their rate by the round trip:
at 50 ms, four groups would expire 40,000 per second while more could be created. So the window grows with lateness.

An expiry first went through the client's path, which read the hold a second time under its lock. That was 5.5 of the leader's 27 µs. It now tracks the holds that ended during its scan's read.
One transaction for many holds was not built: a record belongs to one slot, and by the profile it would save at most half.

### Bursts

200,000 holds that expire within 1 s missed the promise of 1 s. I assumed that CPU was the limit, but the leader used 2 of 16 cores: the window was, since it doubled only after a whole second.
Each run below had 15,000 checkouts/s beside it, on 16 cores of a host with a load of 60 to 90. The CPU is that of all nodes, with the checkouts. Steal time was not recorded.

| Variant | Late expiries | All ended after | CPU per expiry | Worst p99 of a second |
|---|---|---|---|---|
| Before, alternating with the last row | 44,646; 48,192; 100,271 | 2.2 to 2.6 s | 57, 60, 57 µs | 75, 82, 84 ms |
| Only pages of 1,024, releases encoded in the read, and reused transactions | 16,163; 0 (before: 7,299; 2,200) | 2.2, 1.9 s | 52, 51 (before: 59, 50) | 89, 82 |
| Those, and a window of 1,024 to 4,096 | 0; 0 | 1.4, 1.3 s | 44, 38 | 123, 98 |
| **Those, and a window of 384 that grows by 384 per 200 ms of delay, to 4,096** | 0; 0; 0 | 1.5 to 1.7 s | 47, 40, 47 | 84, 130, 89 |

The first step gained little by itself. Pages of 128 were too long for an inline read, so each was begun twice, but the rest of the profile is flat and mostly cache misses.
Larger windows make larger batches, which cost less. The checkouts' p99 did not improve, and this host, where it reached 60 ms without expiries, cannot show whether it got worse.

On a quiet 32-core machine the burst's worst second had a p99 of 74 to 86 ms in three runs, and 68 in one of 1a40ab47, against 15 before it. The cause is not the work but the threads:
a window that waits for the round trip kept the leader's shared thread 65 to 85% busy, just below the load at which its loops spread. Once they had, p99 was under 32 ms at three times the rate.

| Variant, on a shared machine | p99 per 100 ms of the burst |
|---|---|
| A window that starts at 32 and grows linearly; quadratically | 50 to 75 ms for up to 0.8 s. A smaller window only prolongs that phase. |
| **Even starts, at a rate that grows with the square of the delay** | 39 to 62 ms for 0.2 s in two runs and 96 in one, and 17 to 40 otherwise |

The pacing made 122 of 8,000 expiries late over simulated links of 30 ms, so the window now grows by 384 per 100 ms. The final version has no run on a quiet machine:
with 1% steal time none was late and the worst second had 86 ms, as did others without expiries; with 21 and 37%, over half were late.

That version still missed. A trace showed one interval of 100 ms with a p50 of 31 ms, in which the leader used one core and the checkouts waited for rounds: the paced rate rose slowly through
the loads at which one thread no longer overlaps its rounds and is not yet split. Any pacing must cross that range, and a step had failed before. **The leader knows of a burst before it costs anything,** from a page of 384 due holds.
It now tells the planner of threads, which counts that loop as fully loaded.

| 16 cores of a shared machine, data in memory, no steal time | Worst p99 of a second, ms |
|---|---|
| Before | 47, 47, 60; 42, 40, 61 |
| **With the announcement,** between those two series | 22, 17, 19 |

On a quiet 32-core machine with its disk, it then had 29, 33 and 25 ms. Beside 100,000 checkouts/s it had 48 and 26, but 62 and 60 before the burst, just after a ramp of 1 s.

### The customer's row

Reading it was a third of an order follower's work. Each replica now sums the rows' entries in 2^20 counters by the customer's hash. A hold with a counter of 0, and an end with 1, need no read,
and neither does the leader's check of the limit. A background scan fills the counters at the first hold after a start.

| Step | Adding both records, on five replicas |
|---|--:|
| Before | 23.4 µs |
| Counters | 13.7 |
| Their misses prefetched for a batch, including that | 13.1 |

Deltas that merges combine would need no read at all, but a repair relies on newer rows hiding older ones. Logging the row with the record needs a read before each proposal.
A hold and its checkout now run at 0.48 and 0.47 of the plain rate per core (two pairs; 15 to 17% and 1 to 4% steal time). Decoding each record three times is about 3% of the rest.
Once plain checkouts had become cheaper, and at higher rates, the ratio was 0.40 (87 against 35 µs, quiet) and 0.42 (138 against 58 µs, shared). **0.5 would need each of the two requests to cost no more than a plain checkout.**
The profile's excess is 6% for the holds' rows on five replicas, 4.5% for the leader's read of the hold, 2% for prefetches and 2% for their checkpoints. All allocations together are 5.5%, and none is over 0.5%.
With over a million active holds and the leader killed, two runs had no error. One was audited and clean, and waited 3.3 s at 14% steal time; the other waited 0.4 s.

## Measurements

Ten nodes and the generator on 16 cores of a shared machine whose load was 25 to 44, with 2 ms between zones and under 0.6% steal time. Tails there are noisy.

| Subject | Result |
|---|---|
| Plain checkouts at 100,000/s, before and after holds and sales, alternately | 57.5, 60.6, 59.7 µs of CPU against 64.3, 61.6, 60.4 |
| A hold and its checkout at 50,000/s, against plain ones at 100,000/s | 133, 130, 138 µs against 57, 56, 55, so 0.42 of the rate per core. The aim was 0.5. |
| A million active holds, and the order leader killed | All survived, with a clean audit. The largest node peaked at 715 MiB. They then expired together in about 7.5 s. |
| 200,000 that expire within 1 s, beside 15,000 checkouts/s, before the changes for bursts | All returned in under 3 s. The p99 per second was 44 to 68 ms, and 24 to 44 otherwise. |

Two requests cost twice one. The rest is the customer's row on five replicas, the read of the hold, and the witness, which also makes a hold take three commits.
Pruning that row lazily would make an end write-only, for an estimated 12%. It was not built: a customer near 100 holds would cost every replica 100 reads per hold.
