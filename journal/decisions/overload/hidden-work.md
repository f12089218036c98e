# Count the work that a request's bytes do not show

**Problem.** Admission counted encoded bytes. [Refunds and releases](../../bugs/overload/large-refunds-stopped-checkouts.md) and [pages](../../bugs/overload/large-pages-delayed-checkouts.md) cost up to a thousand times as much,
and [expiries](../../bugs/overload/large-expiries-stopped-checkouts.md) did not count. Windows also forgot work after a timer, and so started more when the system was slowest.

**Decision.**

- A ticket has hidden work. It starts at its queue's recent mean, and is corrected by the order or hold that the request reads, or by its response. Queues stay in visible work, so the overload detector needs no estimate.
- Hidden work enlarges a window by a tenth as much. Small requests keep a service time near 100 ms, and large ones get 10 ms.
- Returns and pages have queues of their own at the leader. Their 429 is `Throttled`, which turns on no gateway's limit. The wire format is unchanged.
- Old work stops counting only once a later request has completed. A window without completions starts 2 KiB per 500 ms to find out.

| Option | Why not |
|---|---|
| Correct the work, in the checkouts' queue | The tester's control, a flood of large checkouts, had a p99 of 313 ms there |
| Move a request to the bulk queue once it proves large | It is read twice, and a shopper's release waits behind imports |
| Never forget started work | Writes that wait for one failed group would block the others until their attempts time out |
| Expiries in the queue of returns | Their window must grow with their lateness, or the round trip bounds their rate |

None of these was built. Without the timer, `TestReadsOfRowBeyondLimitAreRefused` failed: reads that wait for a row exceeded the 4 MiB for suspended work, which the timer had hidden. Reads now have 32 MiB.

## Measurements

Ten nodes on six cores of a host with a load average of 45 to 150, one run each, of several builds of this change. No unrelated checkout got 429 or 503. Orders and holds have 100 lines.

| Load | Unrelated checkouts/s | Their p99 | Largest node |
|---|--:|--:|--:|
| 15,000 concurrent refunds, SKUs of 36 bytes | 1,000 | 75 ms; 307 ms without the charge for stored copies, on busier cores | 818 MiB |
| 20,000 refunds, 120 bytes | 2,000 | 108 ms; 204, 227 and 288 ms without that charge | 799 MiB |
| 20,000 refunds, 6 bytes, without that charge | 2,000 | 139 ms | 632 MiB |
| 20,000 releases, 120 bytes | 2,000 | 49 ms | 884 MiB |
| 60,000 expiries in one second, 120 bytes | 1,000 | 93 and 130 ms | 893 MiB |
| 1,000 readers of histories, 36 bytes | 1,000 | 53 and 60 ms | 801 MiB |
| 3,000 such readers, 120 bytes and 1.9 KB of metadata | 2,000 | 47 ms | 805 MiB |
| 8,000 readers of single such orders | 2,000 | 26 ms | 735 MiB |
| 40 customers with 15,000 orders each buy carts of 100 limited lines | 2,000 | 23 ms | 884 MiB |

The cost to the standard workload was not timed. These loads were not combined.

**What remains.** Large checkouts share the queue of small ones, and a line with a short SKU counts only its bytes there. Bulk pages count by their `limit`, except in [the feed's pause](../../bugs/overload/short-feed-pages-paused-as-full.md).
