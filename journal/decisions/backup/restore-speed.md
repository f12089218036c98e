# The speed of a restore

**Problem.** With the [feed as a section](feed-section.md), a restore took 40% longer than in the previous release. Resharding will use the same import at 30 million orders, and the goal is twice that release's speed.

All figures are for 2,010,000 orders, 1,010,001 accounts and 120,000 SKUs, into ten `dev` nodes with `GOMAXPROCS=4` each. The machine has 32 vCPUs and one disk, and other work kept it 52 to 88% busy together with the runs.
Steal time was at most 0.5%. Wall times are therefore noisy; CPU seconds and bytes are steadier.

## Limit

| Resource | Need | Available | Time |
|---|---|---|--:|
| Disk | 1.6 GB: five replicas of log and tables | 766 MB/s for all ten nodes (one `dd` with `O_DIRECT`) | 2.1 s |
| CPU | 37 s | 32 cores; about 15 were free | 1.2 s; 2.5 s |
| One order leader's thread | About 1.3 s: validation, compression and apply of its 500,000 records | One core | 1.3 s |

Twice the previous release's 3.7 to 4.2 s on a quiet machine is at this machine's disk limit. With a disk per node, the leaders' threads are the limit.

## Changes

| Cumulative | Time, s | Command, CPU s | Nodes, CPU s |
|---|---|---|---|
| Previous release (47213b0) | 6.17, 4.41, 5.09 | 4.3 to 4.8 | 32.8 to 37.3 |
| Before | 6.26, 5.36, 6.54 | 6.0 to 6.7 | 38.2 to 41.0 |
| All three changes | 3.95, 4.23, 4.57 | 2.6 to 2.9 | 33.4 to 34.6 |
| *A second alternating series:* sums stored by the backup | 5.23, 5.41, 4.89 | 2.9 to 3.0 | 39.9 to 41.3 |
| A window of 8 batches | 4.15, 4.74, 4.33 | 2.9 to 3.1 | 39.0 to 41.2 |
| Each item decoded once, rows prefetched | 4.38, 5.15, 4.63 | 2.8 to 3.0 | 35.8 to 37.5 |

The last change saves a tenth of the nodes' CPU time, and no wall time that this noise shows. **The regression is gone, and the goal is missed:** the medians are 4.2 against 5.1 s, and the time is twice the limit.

- **Sums.** Verification decoded every item, 2.2 CPU seconds before the first batch. The writer has the same items, and the files' hashes bind its sums to them.
- **Window.** Each batch waited for its transfer, its commit, a second commit that confirms the answer, and the apply. Sending events inside the batches of records, the remedy proposed earlier, would have removed only their commits.
  Concurrent requests arrive in any order, so the leader holds early ones. It holds no caller: the predecessor's answer covers the batches that it releases. The window opens only after a batch under 250 ms, since slow links
  once [timed out on concurrent batches](../../bugs/backup/restore-congested-slow-links.md).
- A wrong guess: that the window should close above 250 ms too. Its own queue made batches take up to 330 ms, so it closes at 2 s.

## What remains

Of the nodes' 34 CPU seconds, 15 apply entries, 9 write tables and 5 are system calls. Each of five replicas repeats all of that, and writes every item twice, to the log and to a table.
Building each group's tables once and sending them as a snapshot would remove the log's third of the bytes and up to four fifths of the first two costs. It needs resumable snapshots from a client, and was not built.
Nothing was measured at 30 million orders, where compactions add to this.
