# The load generator and the audit

## Problem

`bench` shares 32 cores with ten nodes, and must send 200,000 single requests/s or 600,000 batched checkouts/s. The aims
were 25 µs of CPU per request and 4 µs per batched checkout. Both rates are reached; both CPU aims are missed.

Figures come from a fasthttp stub on loopback that answers after 8 ms, on a 32-core AMD EPYC VM. They are single runs of
3 to 4 s, and after the first row other jobs kept the load average between 15 and 50, so they are rough.

| Version | 15,000/s | 200,000/s, no reads | 600,000/s, `--batch 100`, no reads |
|---|---|---|---|
| First: each request dials if no connection is idle | 170 µs | collapse: 144,000/s, 98 µs | 10.1 µs |
| Only `GOMAXPROCS=8` | | collapse | 7.2 µs |
| Only `GOMAXPROCS=4` | | collapse | 5.8 µs |
| Current | 53 µs | 41 µs | 6.7 µs |
| Current, with one read per ten checkouts | | 46 µs, p99 13 ms | 11.3 µs, p99 25 ms |

## What failed, and the fixes

- **Dial storms.** The profile of the collapse had 41% of the CPU in `dial`. A burst found no idle connection and dialed;
  the dials delayed responses, so more requests found none. At the connection limit, every dial also evicted another
  node's connection. Now a node has at most 8 dials in progress, a waiter takes whichever connection is free first, and
  evictions are 10 ms apart. Lowering `GOMAXPROCS` alone did not help.
- **Too many scheduler threads.** With 32, the same batched work cost 40 to 75% more than with 8 or 4. The command sizes
  `GOMAXPROCS` from the rate. The first estimate (50 µs and 8 µs) left too little slack, and the send delay grew to hundreds
  of milliseconds on the busy machine; it is now 70 µs and 12 µs.
- **Not measured separately:** cache-line padding, inline cart storage, generating SKU names instead of looking them up, a
  heap ballast, and growing the descriptor table before the run.

What remains: system calls are 45% of a single request. The batched profile is flat; its largest part is checking the
answers. Reads are single requests, so one per ten checkouts adds 4.6 µs to a batched checkout. HTTP pipelining would save
system calls but was not tried, because storefronts do not pipeline.

## Design

- fasthttp parses responses, but the pool is the client's own: fasthttp's has no cancellation and no limit across hosts.
- A checkout is a function of its index, so a replay needs only a sampled index and the hash of its answer.
- Acknowledged orders are a count and a sum of ID hashes. That is constant space, and shards merge by addition.
- Beyond `--max-in-flight`, checkouts are counted as errors instead of queued. Offering a real cluster 3,000,000/s for
  2 s peaked at 1.4 GiB, the audit included.
- With the order leader paused for 1.5 s at 15,000/s batched, p99 was 227 ms and the longest wait 519 ms. The longest
  is probably a duplicate, sent to the paused node after it lost leadership, which only the attempt timeout frees.

## Audit under load

Lists are not snapshots. These options were considered, and only the last was built:

| Option | Assessment |
|---|---|
| Join orders and charges in a map | Gigabytes at 30 million orders. |
| Read each row before and after the lists, and skip those that changed | A sale and a refund in between look like no change, which gives a false alarm. |
| Bracket the rows with the event feed | Sound, but a third full scan, and the feed has no end under load. |
| Scan sales, read the rows, and scan sales again only if something differs | Units sold and units refunded only grow, so the two scans bound every row soundly. Sums in 2^20 hash buckets keep memory constant. |

A cluster with 754,000 orders and 4.25 million other rows took 9.2 s. 30 million orders have not been measured.

## One schedule

Each scheduler used to send every Nth checkout, so one that lost its CPU delayed all of its share. They now claim up to 32 due
checkouts from one counter. [go-client.md](../client/go-client.md#cache-misses-not-instructions) has the figures, and those of the cheaper check of answers.
