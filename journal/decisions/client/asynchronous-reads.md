# Reads without goroutines in the client and the generator

**Problem.** No build held a sell-out at 50,000 checkouts/s with five stock reads each. Its errors were reads that `bench` did not send, because 50,000 were in flight.
The guess was that the nodes queued them. At 40,000/s on 16 shared cores the generator's own send delay had a median of 203 ms: each read was a goroutine,
handed over through one channel, and it decoded its JSON. A read cost 24 µs, half of it the Go scheduler and channels.

| Change | Measured |
|---|---|
| None | Sell-out at 40,000/s: 130 µs per checkout with its five reads; send delay p50/p99 203/389 ms; 29,917 errors (steal time 2.2%) |
| **`Client.SubmitRead`, with a callback as for `Submit`** | At 60,000/s: 46 µs; send delay 0.4/3 ms (2.3%). The remaining errors were the inventory leader's; see [shared reads](../performance/shared-reads.md). |
| **Compare a row in the node's exact layout, and decode any other** | Decoding had been 14% of the generator's samples in the retail mix, and 7% in the standard workload |

On a quiet machine of 32 vCPUs, release 47213b0's nodes hold 60,000/s with the first change in the generator (p99 39 ms; 35 µs). With the release's own generator
they miss 30,000/s (p99 63 ms; 94 µs) and have 14,742 errors at 45,000/s. One run of 10 s each, without steal time. **So the release's sell-out figures measured its generator.**

## The checks are unchanged

The comparison only accepts. Whatever it does not accept is decoded and checked as before. A test changes and inserts bytes at every offset of each rendered
row, and requires that whatever the comparison accepts also passes the decoded check. An order is compared by the hash of its checkout's checked answer.
The limit of 50,000 reads in flight stays, although its reason, the goroutines, is gone. At 500,000 reads/s it makes any stall of 100 ms an error.

## What failed

- **A fast decoder in the client**, driven by the structs' tags, for compact ASCII JSON, with the library as its fallback. It would also have served `GetSKU` and
  `Checkout`. It was only twice as fast as the library (a SKU 0.36 against 0.71 µs, an order 3.1 against 5.0), for 190 lines that repeat a JSON parser. Not kept.
- Write prefetches for the pooled requests, a prefetch of the Zipf table, one counter update per range, and inline strings in the samples gained 4% together with the comparison of SKUs, accounts and outcomes
  (8.6 against 9.0 µs, two generators against one cluster at once). They are kept, since they are small.
- `perf record` inflates context switches in this virtual machine: `finish_task_switch` had 10% of the samples at 4,500 switches/s, which would be 19 µs each.
