# Followers that apply only commits

**Problem.** At 20,000 checkouts/s, participants' apply was 17 µs of about 100 µs per checkout, over ten replicas. Eight
of them evaluated votes that nobody read.

Followers now keep each prepare encoded until its decision. That has four costs:

- The coordinator also sends an abort after a refusal, and `in_doubt` counts a refused prepare until then.
- A new leader reserves every pending prepare, in one step of its event loop. The sums can then exceed the row, or overflow.
- Answering a repeated batch with *contended* would add a retry to each failover, so the new leader votes again, at once.
  Voting only when the batch is repeated is wrong: a read that waits for the prepare would see it commit on the strength of a later restock.
- Reads that wait for a row fail when the leadership ends, and their gateways send them again.

| `BenchmarkApply`, ns per prepare and commit: median (range) of 5 alternating runs | Payment | Inventory |
|---|--:|--:|
| Every replica votes | 816 (662 to 1,168) | 560 (362 to 632) |
| The same, with an offset in `codec.Reader` instead of reslicing | 903 (508 to 1,005) | 499 (448 to 564) |
| With that, followers apply only commits | 594 (557 to 702) | 390 (374 to 480) |

The offset's gain is within the noise. On a cluster at 20,000/s, the profile had 3.4 and 3.9 s of participant apply before and 2.0
and 3.0 s after. The machine was overloaded in all these runs, with 37 to 50% steal time in those on the cluster, so they show only the direction.

Account deltas without reads were not built: they would keep replicas from repairing each other's key ranges.
