# Storage format version 3

**Problem.** At 300,000 checkouts/s the nodes wrote 1,225 bytes per checkout, and checkpoints took 6.1 µs of 47. Index entries of 12 to 14
bytes were most of what merges rewrite. Setting a key's filter bits took 20 ns, at each of its rewrites on five replicas.

## Where the bytes are

Per checkout on all replicas, at 220,000/s for 45 s, after the change:

| Part | Bytes | Per row |
|---|--:|---|
| Log, with its padding | 460 | |
| Order groups' checkpoints | 290 | record 30, two index entries 17, event 7 |
| Payment groups' checkpoints | 190 | charge 17.5, index entry 6, account 23 |
| Inventory | 29 | |
| Merges | 150 | It grows by about 100 with each sevenfold number of orders. |

## Changes

| Change | Gain by itself |
|---|---|
| Index blocks as bit fields: each hash's increment, each suffix's offset, and one bit for a repeated hash | Key index 14.1 to 10.7 bytes with its filter (`BenchmarkWriteView`); a payment group's customer index 12 to 6. The CPU time of a checkpoint did not change, and a merge decodes more. |
| A filter sets one bit in each word of its line, from one multiplication | `encodeFilter` fell from 0.13 to 0.09 µs per checkout in profiles of a busy machine. False positives rose from 0.13 to 0.14%. |
| Loading a filter reads only its lines | It had read a window of 512 KiB per partition: by calculation 150 bytes per checkout. |
| Transfers of one coordinator share a key range | Their keys end with a name, so each of a file's first 1,024 rows had its own block and its own range in every manifest. Found as 0.34 µs per checkout in `newRangeIndex`, with 2% refunds. |

Together the writes fell from 1,225 to 1,168 bytes over 28 s, although events gained a slot and inventory prepares a timestamp meanwhile.
**That is far from a half.** No remaining part is worth more than 4%.

Files of format 2 keep their flag in the manifest and are read as they are, so an upgrade rewrites nothing.

## Not built

| Idea | Estimate | Why not |
|---|---|---|
| Byte-aligned fields | 10 bytes per key instead of 8.5 | It has half of the gain. |
| Hashes of 48 bits | 30 bytes per level of merges | Replicas that were upgraded at different indexes would have different keys, which repairs compare. |
| Omit the attempt from a record's value, since its key has it | 45 bytes, 0.25 µs | The store would know the schema, and each read would copy. |
| Accounts as differences from the previous row | 45 bytes | It costs CPU time at each rewrite. |
| A merge ratio of 12 for the customer index | 50 bytes | Bursty loads would reach the alert's 100 files, and a list reads each. |
| A codec of byte masks against the previous row, instead of S2 | 0.5 µs | Names of different lengths misalign the rest of a row, and metadata would not compress. |
