# The feed's order is a section of the backup

This replaces the fixes in [restore-reordered-events](../../bugs/backup/restore-reordered-events.md) and
[restore-reordered-old-events](../../bugs/backup/restore-reordered-old-events.md).

**Problem.** A restore derived the feed from the order of the records. A full backup therefore scanned the feed and moved late records, remembering
each customer for 262,144 events. Beyond that window, an order could precede the refund that allowed it.

**Decision.** The backup stores the feed as a list of order IDs and refund attempts, and a restore imports records and events separately. The list is checked against
the records by a sum of hashes, which needs no common order and no memory. The same kind of sum pairs orders with charges and refunds, which finds the losses
that the second release accepted without a record; `restore` sends such a backup to `salvage`. A weighted sum does the same for the stock in versions 1 and 2.

- A wrong guess: that the export can stop at the first event after the barrier. Attempts on both sides of a barrier interleave in the log, so it filters up to
  the end of the table. The next run starts at the log index from before the barrier.
- The old import action stays in the decoder, since an upgraded node replays a restore's log and must derive the same events.

## Cost

2,010,000 orders, 1,010,001 accounts and 120,000 SKUs on ten `dev` nodes, the same data for both programs, `GOMAXPROCS=4` for each process, on a shared machine of 32 vCPUs.
The runs alternate; steal time was at most 1.1%.

| | Previous release (47213b0) | Now |
|---|---|---|
| Full backup, s | 4.01, 3.28, 4.09 | 3.39, 3.14, 3.25 |
| Repeat without new writes, s | 0.94, 0.72, 0.84 | 0.80, 0.74, 0.77 |
| Restore, s | 3.67, 3.69, 4.19 | 5.36, 5.13, 5.44 |
| Size, MB | 69.2 | 75.7 |

**A restore was about 40% slower**, until [its batches were pipelined](restore-speed.md). In one traced run, an order group took 31 batches and 1.1 s for its events, after 46 batches of records: a batch costs a commit
whatever its size. Verification took 0.8 s. The events of one batch become one stored value, which each page of the feed decodes, so batches of 1 MiB would slow
every consumer that reads the feed again. With 8,192 events per batch, the restore took 5.76, 5.03 and 6.40 s (2.9% steal); the table has 16,384. Sending events in the
batches of records should remove their commits, and was not built.

## Version 1

It sorts the records by attempt, so two feeds that differ in the order of a customer's concurrent commits give the same files, and no reader can restore both.
The reader moves a refund ahead of an order only if the order would otherwise exceed the SKU's limit, the move repairs that, and both are of one term and within that
release's transaction timeout of 5 s. Without the last two conditions, a limit that was lowered later would reorder a correct feed.
`TestVersion1ReordersConcurrentEventsAsExpected` shows the remainder.
