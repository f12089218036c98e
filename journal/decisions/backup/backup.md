# Backup and restore

**Problem.** There was no backup, and copies of nodes taken one after the other restored orders without charges. A restore
must also fit a cluster of any size.

## Physical or logical

| Option | For | Against |
|---|---|---|
| Copy checkpoint files; put the slot into the top bits of each index hash and the origin group into each key, so that files can be split and merged | A restore could reuse records' files | Needs file access on every machine, a checkpoint aligned with the barrier, and a migration of every key. Records are in time order, so a split reads them all anyway. |
| **Export pages of records; import them through the new groups' logs** | Needs only the API. Leader changes, replication and resumption come with the log. Indexes and events are derived again, under the new cluster's hash seed. | Every replica applies every record. |

The second was chosen on paper, which made the slot bits and the origin group unnecessary. Attempts are unique only within
a group, so a restored row's key ends with its slot, which every lookup knows. Other keys are as in format 1, and a lookup
of a restored row tries both forms. New attempts sort after restored ones through the coordinator's term offset.

Charges could be derived from the orders, which would halve the export. They are copied, because after an accepted loss
the payment database can have charges that no order explains, and a backup must not drop them.

## The barrier

Pausing all coordinators would be simplest, but one unreachable group would then stop every other. Instead each coordinator
logs a boundary, an attempt ID, and sends it in its streams. A participant that has seen any boundary marks its votes to the
coordinators whose boundary it lacks, and these start theirs first. Without the mark, a backup can have a sale without the
restock that allowed it: that is a planted bug of the simulator, which random seeds find. Attempts that are still voting at
the barrier are retried, at the cost of about one more commit time.

| Rows at the barrier | Result |
|---|---|
| A second version in each row | Doubles an account, in the row cache too. |
| Old values in the checkpoints | Tens of megabytes in each checkpoint while a backup runs. |
| **Old values of changed rows, in each replica's memory** | Free without a backup. A leader change keeps them. A replica that restarted and then leads has lost them, and the client starts another barrier. |

Rows are exported first, to keep that window short. Their files end at names whose hash is a multiple of 16,384, so a
repeat writes only the files whose rows changed. Under load on random accounts, that is all of them.

## Measurements

On a machine with a load average above 100, a backup of 12.5 million orders took 23.5 s, and the restore of 13.2 million
took 35.6 s and 178 CPU-seconds on all nodes, through 7 to 14 leader changes per group. Its audit was clean. At 15,000/s the
p99 was 82 ms without the backup and 158 ms with it, so that run says nothing about the limit of 50 ms.

Later, on a quiet host, the p99 was 40 to 43 ms with a backup and 23 to 27 ms without. Before that, a profile showed the command compressing the chunks of all
groups at once, for up to 38 ms each, and a third of its time in first touches of the page cache. It now uses a quarter of the cores and drops each chunk's
pages. The nodes' scans lost their 8 MiB readahead at the same time. The host was too noisy to measure these three separately.

A 20-node cluster ran 70 s of checkouts, refunds, cards and sellouts through 20 random faults: leaders restarted, paused or emptied, zones cut or killed, and a
database or all nodes restarted. All 28 backups succeeded. Every fourth was restored, alternately into 30 and 10 nodes, and all seven audits were clean.
