# Review of the speed-ups of the loop, the gateway and the Go client

An independent tester (a model) reviewed 4b6847b0..89881e7f on four cores of a shared machine, in about half an hour. No answer was wrong and no write was lost. Two changes cost availability, and both are fixed.
Run a case as `BASE_PORT=n python3 -B CASE.py BINARY [--control]`.

## 1. A delay on all links replaces busy leaders without end

[`uniform_delay_replaces_busy_leaders.py`](../../../e2e/cases/core/uniform_delay_replaces_busy_leaders.py): ten nodes on two cores, 12,000 checkouts/s, `fault slow all --delay 70ms`.
The [fault model](../../../docs/concepts/fault-model.md) promises that each group settles on a leader after a few elections if all machines are slow.

| Build and fault | Elections | p99 |
|---|---|---|
| With 78ebeef2, two runs | 40 in 25 s; 134 in 60 s | 3.1 s; 4.6 s, and a quarter of the checkouts unanswered |
| 4b6847b0 | 0 | 0.8 s |
| With 78ebeef2, but `measureExternalDelay` patched to return 0 | 0 | 1.6 s |
| With 78ebeef2, without the delay | 0 | 68 ms |
| With 78ebeef2, `--cpu 60` instead of the delay | 0 | 0.3 s |

At 20,000/s and 80 ms there were 57 elections against 0, and both builds committed under a fifth of the load.

**Cause.** `getExcessExternalDelay` compares a leader's delay with 60 ms plus the backoff, and never with that of a successor. By reading, `updateSuspects` also decays that backoff whenever load excuses the latency.
The delay was emulated, since the kernel has no netem. By reading, a longer route has the same effect, for as long as TCP remembers its minimum round trip.

**After 87669f16,** one run had no election and a p99 of 1.4 s. In it and with 4b6847b0, the fault's onset left 1,500 to 2,000 checkouts unanswered after 4 s.

## 2. Paced handshakes sustain themselves

[`paced_handshakes_outlast_stall.py`](../../../e2e/cases/clients/paced_handshakes_outlast_stall.py): clients without keep-alive send 400 checkouts/s over TLS to one node, with a timeout of 1.5 s.
That node pauses for 2 s while the payment nodes' messages take 200 ms longer.

| Build | Timely commits from 3 s after the pause to the run's end, 17 s later |
|---|---|
| With 3e2e10c3 | Mostly 50 to 150/s, in all five runs |
| 4b6847b0 | 400/s in both runs that had the cores to themselves. A third, beside another cluster, had eight late seconds and recovered. |
| With 3e2e10c3, only the pause | 400/s |

The slow links alone cause an election of the payment groups. It cost either build about five seconds, or started the same collapse in two of four runs of the new one.

**Cause,** by reading. The listener sleeps 10 ms per connection, so its accept queue stays short, which `needsSlowHandshakes` takes as timeouts. Only the drift of the base latency, 20 ms per second, ends that.

**After 604f44eb,** three runs recovered at once. Two of them, both before 87669f16, had 2 and 4 late seconds later on, presumably for that election.

## What passed

| Run | Result |
|---|---|
| `historycheck`: kills, pauses, cuts, empty disks, slow nodes and overload | 110,593 requests, 34 faults; after both fixes and without empty disks, 61,287 and 21, of which one failed to start |
| `networkcheck` (TLS, nftables): two order sets; a mix with 67b5aa4f | 20,193 and 24,805 requests; 25 and 22 faults |
| `historycheck` with 25 gateways and 6,000 further declines/s, so that leaders ask for relays | 110,467 requests, 16 faults; the search of one object was inconclusive |
| The same with a build that logs relayed liveness replies, and with another load | 14,387 requests and 1,525 such replies; 71,848 requests and none, with three inconclusive objects |
| An order and a payment node return with empty disks at 30,000/s, after a million checkouts | They caught up within 6 s. Only the order node needed a snapshot. |
| `bench --http1` with 12 and 100 connections, while a zone pauses | No error. The p99 was 12 and 24 ms, against 19 and 377 ms before, in one run each. |

Reading found no defect in `servePrimaryLoop`, `PollWrite` or the cancellation hints.

## Changed tests

None hides a failure. These check less, or something else:

- `TestLimitSettlesAtTargetLatency` expects 150 ms instead of 100 ms, as the design now does.
- `TestExpiriesOfBundlesStarveDeclinesAsExpected` moved from 60 to 120 ms, and the passing test has 40 ms. No test covers bundles at 60 ms.
- The store's test helper now selects cluster version 2. Only `TestStoreMatchesMemoryStore` asked for version 1, which a cluster writes until it is finalized. Since 52857a71, the tests of damage and repair do too.
- The frozen `CheckpointRequest` of version 1 keeps its bytes only because the test removes the log's chain. An e2e test sends the longer one to 67b5aa4f.
- The test of a saturated leader on a slow link has three seeds by default, instead of up to 24, and a stricter limit.

## Not tried

- The Go client's HTTP/1.1 ping behind a load balancer or on a slow link. While the ping waits at a paused backend, the client opens no connection to the others.
- `isInUse` may keep a client that was paused during a call at the former cluster's leader until the next check of its endpoints.
- Snapshots of many gigabytes on one core, and relays in a mixed cluster.
