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

Beyond 200 MiB/s of refused input, a loop pauses connections, and resumes the one that it paused last. With equal shares all would be late, and nothing would commit.

## What failed

| Attempt or guess | Result |
|---|---|
| Steps of 200 ms come from Go's scheduler, with more loop threads than processors | Wrong. `Gosched` instead of `goyield` gave 22%, and a processor per loop 17%, with the same steps. The kernel divides two cores among 25 runnable threads. |
| A watchdog of 100 ms, so that a starved node keeps one thread | 43 and 27%, against 57 and 105%: inconclusive, not kept |
| A budget of 2 ms per poll | It also limited the refusals, and sockets fell 3.7 s behind. The budget counts started requests instead. |
| No signal from timeouts at all | Starved simulated nodes committed 541/s of 15,000: their queue is in a mailbox |
| Late answers of any group as that signal | A stall shed 7,800 requests, because reads of SKUs in doubt are late |
| One target latency of 100 ms | Nodes that need 200 ms at any load committed 31% of their capacity. A small limit now tolerates 300 ms. |
| A detector of growing queues at the gateway | Not built. Calls that wait for one unavailable participant would shed all others. |
