# The gateway, HTTP and the client in a sale

**Problem.** In [a sale during the loss of a zone](sale-in-zone-failure.md), the gateway and HTTP took 11% of an order node, and 4% more with a backlog. Over HTTP/1.1 the longest wait passed 1 s.
All figures are of a shared machine with slow vCPUs and under 1% steal time. They are single runs unless a range is given.

## The sweep

Every sweep read each waiting call's submission, call and request: three cache misses, which prefetching did not hide. Only the sweep's interval of 2 µs per call bounded that.

| `BenchmarkSweepOfBacklog`, 200,000 calls | ns per call |
|---|--:|
| Before | 157 to 211 |
| **The queue has the deadline and the operation, and a cancellation marks its call** | 31 to 37 |

It makes the same decisions at the same times. A queue per flow would skip the waiting calls altogether, but was not built: it changes the order of resends for the last 0.8% of a node with a backlog.

## What needed no change

- Holds, their checkouts, refunds and reads already run inline from the same pools. The profile of the API is flat: no function has over 0.5%, and its allocations are under 0.1%. The client submits holds and reads without goroutines. Refunds block one, and are 1% of the requests.
- Resends were the wrong guess. Counted at one gateway at 34,000/s, they were 0.1% of the copies during the pause, and 1 to 2% in the seconds of the pause and the return, besides one copy per new leader. During a collapse `resendCall` had 0.15% of the profile.
- The retry budget delays no stranded call, as long as that needs at most two moves.

## The client at the pause

| Fault of the client | Change |
|---|---|
| HTTP/1.1 had no test for silence, so a stranded call waited 500 ms | `GET /healthz` on a spare connection after 40 ms without a response. Calls move after 240 ms. |
| A paused node's kernel accepts connections, so it took its share of the pool while the others needed more | No dial while that ping is unanswered. The other nodes answer it, and get their connections during the election. |
| The four nodes of a zone are found silent one by one. A call could spend both moves on them and then wait for its timeout, over HTTP/2 too. | A node with an overdue ping is the last choice. |
| At the pool's limit, a returned node got a tenth of the calls but few connections. With a saturated generator, the p99 was 8 s after the return. | Unrouted calls go to the shortest queue per connection. |
| Idle connections were closed under the host's mutex, and each close waits for its reader | A goroutine closes them. |

These were measured only together, against the same nodes on five cores, at 11,000/s over HTTP/1.1 with 2,640 connections, which is the sale's share of 12,000 at 50,000/s:

| Client | p99 in the second of the pause, ms | Longest, ms |
|---|--:|--:|
| Before | 672 | 825 |
| After | 422 | 572 |

A separate host for the pings was not built, because its connection would exceed `MaxConnections`. A choice between two endpoints would still send 13% of the calls to the four cold ones.
Steering unrouted calls away from busy leaders would help, but would make them routed calls.

## What stands in the way over HTTP/1.1

With a core per node and the new client, on builds that have different shares of the round's other gains:

| Carts/s | Longest in the second of the pause, ms | p99 of the later seconds of the pause, ms | CPU of the six nodes, % |
|--:|--:|--:|--:|
| 26,000 | 629 | 137 to 590 | 58 to 95 |
| 40,000 | 1,145 | 231 to 1,065, and no error | 65 to 100 |
| 42,000, with expiries reserved in one batch | 745 | 182 to 557, and a clean audit | 63 to 100 |

The nodes are busy. A cart is 2.3 requests, and each costs a node one `recv`, one `send` and a share of an `epoll_pwait2`, which is the least that HTTP/1.1 allows.
At 10,000 requests/s per node, `perf` shows 16% of a core in `send` (with the peers' writes), 4% in `recv` and 3% in `epoll`, but only 7% in the API and the gateway. That is about 20 µs of the kernel per request, or 40% of each core at 50,000 carts/s.
Two thirds of `send` are the client's receive path and wake-up, which loopback charges to the node. The entry of the system calls, which io_uring would save, is under 1.5%. The acknowledgments that `recv` sends once the latency exceeds TCP's 40 ms are 2%.
