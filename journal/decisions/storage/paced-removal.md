# Removing obsolete files in steps

**Problem.** At high rates, p99 rose for a second or two at a time. The guess was checkpoints, or stalls of a replica's loop in the store.

A build that logged each of the store's activities ran for 75 s at 130,000/s, on a machine and a disk that others shared (0.1% steal).

| Rank correlation with p99, per 500 ms | |
|---|--:|
| Running checkpoints | -0.13 |
| Time of loops in `SaveCheckpoint`; in `Poll` | 0.09; 0.09 |
| Running merges | 0.36 |
| Time in removals of files | 0.42 |
| The disk's write latency | 0.63 |

No buffer was ever full, and ten calls of a loop took over 3 ms. But 123 removals took over 10 ms. The file system is mounted with `discard`.
A script then timed synced writes of 16 KiB during removals:

| Longest write, ms, in two runs | Idle | All files at once | One file per 10 ms |
|---|---|---|---|
| 35 files of 2 MiB | 2, 3 | 19, 14 | 10, 6 |
| 14 of 12 MiB | 5, 2 | 30, 43 | 9, 15 |
| 3 of 80 MiB | 4, 13 | 48, 42 | 20, 22 |

The wait grows with the bytes, and so with the stored orders: five replicas remove 350 MB after their second level of merges.

| Option | Verdict |
|---|---|
| Advise against `discard` | A note is no fix. |
| Reuse the files | Their sizes differ, and a repair or a snapshot may still read one. |
| One file at a time | The largest merges have inputs of hundreds of MiB. |
| **Unlink, and then truncate by 2 MiB every 8 ms, one file per node** | Chosen. The steps grow with the backlog, so a replaced store frees its space within about ten seconds. A file that has another hard link is only unlinked. |

## Result

One pair as above, for 70 s: p99 fell from 111 to 72 ms, the 90th percentile of the intervals' p99 from 72 to 59, and the correlation with removals from 0.31 to 0.

One pair on an otherwise idle 32-vCPU machine, at 380,000/s for 55 s:

| | All at once | In steps |
|---|--:|--:|
| Steal time | 0.4% | 0.1% |
| p99, ms | 51 | 43 |
| p99 of the worst 500 ms | 115 | 60 |
| Correlation with checkpoints; with merges | 0.16; 0.01 | 0.06; -0.06 |

**What remains.** While over 40 merges ran on the one disk, p99 was 50 to 60 ms against a median of 36. All groups of a new cluster reach each level together.
An earlier run of 100 s at 350,000/s had waits of up to 1.9 s between seconds 58 and 82, with 2.1% steal overall. It was the first on its machine, as were two other
runs with such waits and with 5 and 14% steal, but its cause was not isolated. No run since the change has been as long.

## Slower checkpoints

On two cores at 42,000/s, saving a buffer at 1.3 times its fill rate instead of twice lowered p99 from 51 to 37 ms, in one pair of 26 s without steal. It is not adopted yet.
A snapshot's installation, and a repair that needs a peer's next checkpoint, would wait up to 11.5 s instead of 7.5 for the running one, and a replay would be 18% longer.
Those two should first end the pacing, as a full buffer does.
