# One control loop at the gateway

**Problem.** Ten nodes on two cores committed 11% of their rate at three times it, with clients that retry every 500 ms without a budget
([the last measurement](../../experiments/performance/overload-after-placement.md)). [Earlier work](admission.md) had added a rule for each symptom.

**Decision.** Detection and control are separate. Three signals turn a gateway's limit on: a leader's 429, sockets that stay late, and a leader that answers only calls whose clients have left.
None occurs in a stall. The limit then follows the latency of the answers, as in FAST TCP. A timeout alone limits nothing. The leader's window and queue remain.

Unless stated, figures are single runs of `scenario retries` on 16 cores of a host with a load average of 25 to 150. Equal runs differed by a factor of three there, so each cause below
was identified in counters of every 200 ms or in a profile, and not by the goodput.

## The generator

It used ten cores and was 250 ms late. A fifth of its time was the Go client's writer, which scanned its whole queue for cancellations at each wake-up while at the stream limit. That is fixed.
Retries are now copies of encoded bytes. With that sender the old nodes committed **1%**, not 11%: the generator's own collapse had spared them.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| [Rounds kept the sockets unread](../../bugs/overload/rounds-starved-sockets.md) | No read for a second, while the leader answered | A bound of 12 ms. 13 to 69% |
| A limited credit without pending calls had no limit | 31,600 requests decoded in one step. This was the unexplained flood of batches. | The gateway's timer ends a limit |
| The limit began at what was pending, and grew with any answer | A limit of 18,000 calls, with 400 ms of latency | It begins at 100 ms of answers, and follows their latency |
| A slow inventory group looked unreachable, so its checkouts left the leader's window | Simulated iterations of 600 ms, long after the gateways were limited | They leave it only if another inventory group exists, or after 500 ms. The worst of six seeds rose from 312 to 3,731/s, and their mean from 7,170 to 8,390. |
| Gateways took newest-first service for losses | Arrivals at the leader doubled after a stall | A flag in the responses. Timely answers in the next second rose from 80 to over 85% of the capacity, without any 429. |
| One iteration decoded all sockets, and made up to twelve passes before it wrote | No answer for 600 ms, so the Go client moved to followers, which then took the leader's cores | At most 1,024 requests and 2 ms of passes |
| The waves of retries after a failover looked like a growing queue | 70,000 shed and waits of 3.7 s in the simulator | A leader ignores growth for 1 s after a stall: none shed, and 1.4 s |
| Writes that awaited a probe were all checked in every pass | 12% of both cores | The interval grows with their number |

## A cheaper refusal

After one shed write, the session tests the following HEADERS and DATA pairs in place: it skips the literals, hashes the path's customer, and copies the response's frames.
That replaces "after 32 refusals in a row", which examined four requests for each admitted one, and all of a small read.

| `BenchmarkHTTP2Shed…`, ns per request, two runs on the busy host | Before | After |
|---|--:|--:|
| Plain literals, as from the Go client | 351; 271 | 117; 128 |
| Huffman-coded and indexed, as from net/http, which still need decoding | 494; 679 | 648; 761 |

The load simulator charged 500 ns including the socket, and now 300. At 500 ns, an intermediate version committed 26,300/s in its threefold test, which requires 34,000.
The final version commits 29,800/s at that cost, against 36,200 before the control loop. The lower cost holds only for literal headers, so this is a [known issue](../../../docs/known-issues.md#costly-refusals).

In a later profile of the indexed case, Huffman decoding was a third of a refusal, and the rest of the table's upkeep a quarter. The size of each new entry needs its decoded length, so a special path could save at most 40%, which leaves about 500 ns with the socket.
Not built: announcing a table size of 0 during an overload, after which blocks could be skipped. It lengthens every admitted request too, and depends on each client's handling of that setting.

## More than a loop can refuse

At ten times the rate, refusing everything takes the loop's whole share of the cores. All connections are then late, and nothing is admitted although the limit has room.
So a loop reads at most 150 MiB/s of refused input, pauses only late connections, and resumes the one that it paused last. It reads that one repeatedly, since one read per iteration was slower than its arrivals.

A quiet 32-core machine without steal time, `--capacity 50000`, one run each:

| Build | Threefold | Tenfold | Retries that the client could not send |
|---|--:|--:|--:|
| 200 MiB/s, any connection pauses, one read per iteration | 172% | 80% | 16 and 61% |
| **150 MiB/s, only late ones pause, repeated reads** | 177% | 100% | 0.2 and 71% |

No run had an election, and every second after the last retry had a p99 of at most 22 ms. The sustained rate was not searched for, and other changes had raised it, so 50,000/s flatters these shares.
The old build did not run on that machine. On the busy host, at 45,000/s, the second build gave 81 and 32%: there the Go client left the leader, and ten nodes then refused on two cores. One run of the first build there had four changes of leader, whose cause was not found.

`scenario overload` committed 73% of 80,600/s with the first build. Its generator was 2.8 s late, which remains to be fixed.

## A zone's loss

The run with waits of 16.5 s was not reproduced. Three of the causes above fit it: a node with one core has one thread, whose rounds hid its sockets; a new inventory leader is slow; and mass timeouts limited the gateways.
With all changes, one run at 130,000/s instead of 90,000/s had a longest wait of 441 ms, and a worst other second of 135 ms.

In the simulator, clients without a budget wait 1.34 to 1.44 s in four seeds, and nothing is shed at the loss. Before, the best seeds waited 1.2 s, and three of five 2.6 to 3.2 s.
Those clients move to a follower while a leader is busy, which can be in the lost zone too. When they always retry at the leader, they waited 606 ms with the default groups, and 979 ms with one per set (one seed each).
No healthy leader was replaced in 150 seeds of a sudden overload, against one before, which is too few to call that fixed. A saturated leader on a slow link still keeps its groups.

On forty machines with 46 groups, four Go clients retried 16 times their offered rate, because each group had its own 1,600 retries per second. Beyond four groups, they now share 6,400. That was tested only in a unit test.

## All scenarios

To fit one call on the quiet machine, three clusters ran at once. That caused up to 45% steal time, probably from first touches of memory, and all 36 misses had over 14%. They need a run of one cluster at a time.
The load simulator still has the earlier thread balancer. It also let a machine send the packets of an iteration that outlasted its power failure, which is fixed.

## What failed

| Attempt or guess | Result |
|---|---|
| Steps of 200 ms come from Go's scheduler, with more loop threads than processors | Wrong. `Gosched` instead of `goyield` gave 22%, and a processor per loop 17%, with the same steps. The kernel divides two cores among 25 runnable threads. |
| A watchdog of 100 ms, so that a starved node keeps one thread | 43 and 27%, against 57 and 105%: inconclusive, not kept |
| A budget of 2 ms per poll | It also limited the refusals, and sockets fell 3.7 s behind. The budget counts started requests instead. |
| No signal from timeouts at all | Starved simulated nodes committed 541/s of 15,000: their queue is in a mailbox |
| Late answers of any group as that signal | A stall shed 7,800 requests, because reads of SKUs in doubt are late |
| Any late read as the sockets' signal | A throttled upload is late too, and turned on the shoppers' limits (`TestThrottledUploadLimitsNoShopper`). That may explain the failed requests of `greedy/batches`, which was not run again. Only shed HTTP/2 writes count now. |
| Lateness alone, whatever the number of requests | A starved host shed a single burst of 2,000. The first 4,000 late requests now start; with 8,000, the starved simulated nodes committed 53% at threefold load. The figures above predate this. |
| One target latency of 100 ms | Nodes that need 200 ms at any load committed 31% of their capacity. A small limit now tolerates 300 ms. |
| A detector of growing queues at the gateway | Not built. Calls that wait for one unavailable participant would shed all others. |
