# Write-ahead log

## Problem

The disk's sync rate limits throughput before the CPU does, and a restart must tell an intact disk from an old or damaged one.
Earlier measurements of a 20 KiB batch with 10 writers: Pebble with `Sync` 380 µs CPU and 5.5-7.1k batches/s; a growing
file 225-259 µs and 6.1-8.3k; a recycled file with `O_DIRECT` and `O_DSYNC` 82-105 µs and 13.8-17.6k. The log is the third.

## Options

Only the first row was measured. The others were decided by reasoning, and the crash tests check the chosen option.

| Question | Chosen | Rejected |
|---|---|---|
| New segments | Grow the file; a small frame also writes up to 256 KiB of zeros ahead, [later 2 MiB](../performance/overlapping-rounds.md#smaller-changes). | Zeroing 16 MiB at creation stalls an append, and 1,000 starting nodes would write 16 GB. `fallocate` had gained nothing. |
| Order of segments | A number in the header. | A number in the name costs a rename and a directory sync per reuse. |
| Partly filled blocks | Pad each frame to 4 KiB. | Rewriting the last block lets a torn write damage acknowledged frames. |
| Stale frames in a reused file | Checksums chained from a random salt. | Sequence numbers alone: entry data comes from clients and could imitate a frame. |
| Frames behind the valid prefix | Every `Open` starts a segment whose header names the last valid frame. | Appending in place can make a stale frame valid again; erasing the tail is slow. |
| Oldest needed segment | In the mark and in each header. | Only in frames: on a full disk no frame can be written, so no space could be reused. |

`BenchmarkAppend`, one run of 2,000 appends on a busy machine, p50 / p99 in µs:

| Frame | New segments | Reused segments |
|---|---|---|
| 1 kB (zeros written ahead) | 188 / 960 | 171 / 976 |
| 64 kB (too large for that) | 340 / 3,277 | 218 / 1,167 |

With the zeros, a new segment costs 10% more than a reused one; without them, 56% more. The gain of the zeros at equal frame
size was not measured.

## Wrong guesses, found while designing

- "The header can share a write with the first frame." A torn write could keep a reused file's old header and damage its old
  frames. After a power loss there is no mark, so recovery would start in that file, stop, and drop the whole log. The header
  has its own write, which costs one more sync per 16 MiB.
- "After a failed header write, keep appending to the old segment." The header may have reached the disk, and it voids all later
  frames of the old segment. Once a rotation starts, it must finish.
- "Remember each group's released index." A reset or an overwritten suffix can move the log below it, and new entries would count
  as released. `Release` clears per-segment maxima instead.
- "Check the version first." A flipped version byte must count as corruption, so the version has its own checksum.

## Limits

- If the oldest needed segment is lost, the log opens with the later segments, unverified: a suffix, not a prefix.
- `Release` deletes files synchronously when more than 16 segments are spare.
- A group that never releases pins every later segment, so idle groups need checkpoints too.
