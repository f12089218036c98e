# `audit-merge` reported `stock_not_conserved` for a cluster that was not idle

- **Found by** a run on [a hundred machines](../../experiments/performance/hundred-machines.md) with 12/5/6 groups. Orders, charges and money matched, and the data was erased.
- **Cause:** shards read the SKUs at their start, and the latest orders at their end. Nothing checked that no write came in between.

## Was stock lost?

The shards' reports, their files' times and the generators' timelines remained. A residual is a hash, so it has no sign or size, and the generators' seeds are not recorded.

| Question | Evidence |
|---|---|
| Was the cluster idle? | No. Shard 1 started before second 53 of the run, and 115,453 checkouts were acknowledged after that second began. They were the backlog of `order-6`, whose new leader had stalled. |
| Why only stock? | Shard 1 had `inventory-1`, which those checkouts changed. Their orders and charges were in shards 6 and 3, and were read later. Shard 3 started under a second before the last answer, but reads its accounts after its SKUs. |
| Does that give the same output? | Yes, in 3 of 3 runs on 15 local nodes with the same groups, where only `order-6` committed during shard 1. The same data was clean in each idle audit afterwards. |
| Is the residual that of one checkout? | It is no quantity of one SKU, no 1 to 8 units of two, and no cart of three with one of the 1,000 most popular. That excludes no larger loss. |
| Can waiting streams lose a decision? | They change only when a batch is sent, not its number, items or resends. At 15,000/s with refunds and `check`, 27 stalls of `order-6`'s leader, each followed by a stop or kill of an inventory leader, left 4.8 million orders clean. |

So the overlap is measured, and suffices. A second, real difference in that run cannot be excluded, but nothing suggests one.

## Fix

Before and after its scan, each shard reads the number of commits and a checksum of all SKUs' consumed units. If the sums differ and those readings do too, `audit-merge` fails with `not_idle`. Equal sums stay clean.

| Rejected signal | Reason |
|---|---|
| Log indexes | An idle order group logs two entries a second. |
| The commits alone; the SKUs alone | The count omits holds; a refund of money changes no SKU. |
| Timestamps of orders | They compare the auditors' clocks with the cluster's. |

At first the count had only commits with a payment group. A hold that started and ended between two readings, or that replaced another, was then in neither signal, and gave the false mismatch (U38, from reading).
The participants now report their commits in the same field, which they had left 0, so no format changed. A second scan of the shard's holds was rejected: it misses a hold that moves to another shard.

- **Test:** `TestAuditMergeSeparatesWritesFromMismatches`.
- **Cost:** each shard lists all SKUs twice: under 2 s for 240,000 on a busy machine.
