# Chunks in blocks of records

**Problem.** In [a sale](../../experiments/performance/sale-in-zone-failure.md), a cart causes about 0.2 lookups of an old record and 0.1 of an old key. Each decoded a whole block:
16 µs for a record, of which S2 took 9, and 13 µs for a key. That was 7% of an order node's time. Records and charges are also the largest part of the [new disk blocks](../storage/slow-disk.md) of a peak.

Options, on rows that `bench` had written, in one thread of a shared machine. Cells are bytes per row; µs to decompress for one lookup.

| Option | Records, standard | Records, sale | Charges, standard | Verdict |
|---|---|---|---|---|
| S2, blocks of 8 KiB | 34.6; 5.7 | 50.2; 6.9 | 19.0; 4.4 | Before |
| Blocks of 2 KiB | 36.6; 1.3 | 54.5; 1.6 | 19.6; 1.2 | No new format, but the block indexes of 300 million orders would take 500 MB instead of 125. |
| Huffman coding after S2 | 27.9 | 42.6 | 15.4 | Encoding takes 2.5 times as long. |
| Zstandard's fastest level | 22.3; 17 | 37.0; 18 | 11.9; 19 | Encoding takes 4 times as long, and lookups 3 times. |
| Chunks of 2 KiB in a block | 36.0; 1.7 | 53.8; 2.4 | 19.2; 1.4 | |
| With the values' sizes apart | 36.0 | 53.5 | 19.0 | No gain by itself |
| With differences for the key's last byte and the value's first word | 32.7 | 50.6 | 14.2 | |
| **Chunks with both** | **30.9; 1.7** | **48.8; 2.2** | **13.5; 1.5** | Chosen, from cluster version 2. Encoding is as fast as before. |

A record starts with its attempt, which its key repeats. As differences, both are the same in most rows, so one match spans from a row's end into the next one's customer. The store needs no knowledge of the schema for that.
The same filter makes accounts larger, 7.4 against 6.4 bytes, so mutable tables keep their format.

A lookup in an index block now skips the lower hashes without storing them, and decodes 16 entries at a time instead of 512. That needs no new format.

`BenchmarkSeekRecord`, which includes the read and the checksum: 5.2 to 2.2-2.6 µs, and 19.6 to 14.2 bytes per charge with the index.

In single profiles of a sale at 32,000 carts/s, reading and decoding blocks fell from 7.2 to 3.3% of the order leaders' time, on tmpfs, and took 3.2% in a later run on a disk.
With [the huge pages](heap-huge-pages.md), all their lookups and scans fell from 14.8% to between 7 and 11% in three runs.

**What stands in the way.** Two thirds of a block's cost are now its system call and checksum, about 5 µs with cold caches. Checkpoints still take 4 to 6%: 30% of that is S2, 16% system calls, and no other function has over 5%.
With buffers of a quarter of the size, which gives the files of 120,000 carts/s, lookups and scans took 12% and merges 1.9%.

## Not built

| Idea | Why not |
|---|---|
| A cache of decompressed blocks | Reads of old orders are uniform, so it would have to hold them all. Expiries already find their block in the cursor. |
| Columns per field | On paper 14 bytes for a standard record. But a sale mixes about 15 layouts in a block of 80 rows, and the store would know the schema. |
| Templates with bit masks per file, for access to a single row | On paper 21 bytes. A lookup would miss the cache in five templates, at 0.5 µs each on this machine. |
| Mapping the files, to save the read's 5 µs | A page that has left the cache would block the event loop. |
