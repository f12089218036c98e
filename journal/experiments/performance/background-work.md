# Background work and the tail

**Problem.** With ten nodes on 2 cores at 15,000/s, commits fell to 30/s for 3 s when all payment replicas merged at once. Under overload, checkpoints
took 22% of the CPU. It was unknown what else stalls a loop.

## Method

The host had up to 30% steal time, so timing each step showed only the host. Three things worked:

- `perf record -e sched:sched_switch -g`, grouped by the stack at which a loop's thread slept.
- Runs of consecutive CPU samples in one function. No sample fires during steal time.
- Running both versions at the same time. An idle-priority busy loop on each core also cut steal time from 26% to 2%; the first pair below used one.

| Suspect | Finding |
|---|---|
| Checkpoints | Up to 40 ms without a pause at 70,000/s per group. The sort was not paced, and the writer then caught up. |
| Merges | The floor of 50,000 rows/s was ten times a group's rate of writes at 15,000/s. |
| Readahead | `read_ahead_kb` was 8,192. Reads of 3 MiB were in most of the disk's longest gaps, of 5 to 9 ms, in a trace of the release. |
| Storage calls in a loop | `saveCheckpoint` and inline reads took up to 6 ms during a backlog. Left as they are. |
| `io_submit` | About once a second per node it ran the sync itself, for about 2 ms, because the write had ended first. Seen at 26% steal time; not changed. |
| Growing and starting log segments | About 200 appends in a node's first minute and 10 per half minute later. Not changed. |
| Page faults | 2% of the CPU, mostly on a growing Go heap. A `hashmap` resize took 6 ms with them. |
| Garbage collector; verification | 1.2%; 1 to 2% of the CPU |

## Changes

| Change | Gain |
|---|---|
| `sched_yield` every 0.1 ms, also in sorts, unless 200 ms late | One replica on one core at 100,000/s: the p90 of the loop's wait for the core, per 20 ms, fell from 5.3 to 2.1 ms in both runs. None at 15,000/s. |
| Checkpoints every 15 s, not 5; floor of 10,000 rows/s; merges at twice the write rate, not three times | 2 cores, 10,000/s, one pair: checkpoints from 19.3 to 13.9 µs, merges from 9.8 to 1.5, the runtime's monitor from 13 to 8.8. Worst second's p99 from 2,916 to 331 ms. Some merges only moved beyond the 75 s run. |
| Checkpoints at twice the fill rate, not three times; a raw system call for the yield | 2 cores, 27,000/s batched, two pairs: 8% less CPU, and p99 from 2,326 to 53 and from 256 to 98 ms |
| No kernel readahead; scans request 128 KiB | Not measured by itself |
| A customer's list requests its blocks together | 8 to 16 ms against the release's 22 to 26. It had been slower than the release. |

## Failures and wrong guesses

- The first yield was an ordinary system call, so that the collector need not wait for it. The runtime takes the processor of a call that lasts, and its
  monitor then polls every 20 µs: 11% of the CPU under overload.
- Huge pages for all memory saved 2 to 5% of the CPU and cost 40 MiB per node. Not kept.
- The longer interval tripled the replay after a restart; see [logged-accounts.md](../../decisions/commit/logged-accounts.md).
- A third of a small checkpoint was per file, mostly ext4 skipping recently deleted inodes. Overwriting the manifests in place would save about 1.5%, but a crash
  could then tear one. Not built.
- Apply, checkpoints and merges still take 19.4 to 20.1 µs on this host, against a target of 18. Apply is 12 of them, as in the release (14).
