# What forwarding costs

**Problem.** Clients that send to any node cost over 100 µs per commit. The guess was that the forwarding path parses twice or allocates. It does neither:
a request is decoded once, and travels in its stored encoding.

All figures are from 16 cores of a crowded machine with at most 0.1% steal time. The two clusters of a pair ran **at the same time**, because consecutive runs of one build differed by 10%.
Cells are µs per checkout on all nodes; peer messages/s; p50 in ms.

| Load | Cost |
|---|---|
| 30,000/s, routed | 58.8; 16,700; 18.9 |
| 30,000/s, HTTP/2 to random nodes | 72.2; 32,400; 21.0 |

So most of the 100 µs is the fixed cost of rounds, divided by a low rate. Forwarding adds 13 µs, mainly through 3,800 more socket writes per second and their wake-ups.
In the retail mix the HTTP layer and the gateway are 24% of a follower's samples, and no function in them has more than 1.1%. The warm path takes 2.1 µs for a checkout and 1.3 for a read.
By its profile, HTTP/1.1 adds about 25 µs in the kernel for its read, write and poll. On loopback that write includes the client's receive.

## One gateway per thread

HTTP/1.1 clients have hundreds of connections, which spread over eight loops. Each loop's gateway sent its own message to each leader in each round.

| Option, HTTP/1.1 to random nodes | 8,000/s | 25,000/s |
|---|---|---|
| Eight loops | 218.1; 33,400; 19.5 | 104.8; 57,600; 20.0 |
| One loop, which is the bound, but limits a node to one core of HTTP | 198.9; 27,800; 19.2 | 98.1; 32,000; 19.7 |
| Eight loops, after rounds began to overlap | 257.1; 40,200; 13.2 | 116.2; 59,600; 16.9 |
| **Loops on one thread use the first one's gateway** | 251.1; 35,300; 13.2 | 113.3; 38,800; 16.1 |

It needs no threshold, since the placement of loops already follows the load. Batches keep their own gateway, whose flood state only its loop may read.
The wrong guess was that the messages were the whole difference. They are a third of it; the rest is polling and flushing seven more loops.

Not built: filling one loop with connections before the next, because a connection stays with its loop and a few that send batches can fill a core; and moving idle
HTTP/1.1 connections between loops, which could gain the remaining 5%.

## Reads at the leaders

A point read allocated its decoded request and five closures, about 700 bytes. Reads now wait undecoded in one queue, and reuse the objects of the previous read.
This was not timed by itself. What remains, 5% of all samples in the retail mix, is the dependent cache misses of the lookups.

## No relays in the smallest cluster

A leader asks for [relays](../../experiments/performance/fan-in.md) above 3,000 outside messages per second, which assumed one gateway per node and rounds of 6 ms.
With rounds of 2 ms, five nodes with two gateways each exceed it. A profile of a sell-out on ten nodes had relayed calls, each with a further hop and round.
A node now counts once per 2 ms, since its gateways share a connection. A relayed call is also pooled, instead of four allocations. Neither was timed by itself.

## Clients that are not in Go

`wrk` with 300 connections in a closed loop, one-line carts, 16 cores of a crowded machine, logs in memory, 5 s per run:

| Path | Checkouts/s | Nodes, µs each | Proxy, µs each |
|---|---|---|---|
| One node, persistent connections | 26,700 | 151 | |
| One node, a connection per request | 17,100 | 327 | |
| HAProxy on 16 threads | 21,800, 22,000 | 201, 199 | 336, 322 |
| **Without its pattern cache** | 24,400, 26,300 | 171, 153 | 264, 239 |
| HAProxy on 3 threads | 12,700, 15,400 | 240, 195 | 223, 189 |
| **Without its pattern cache** | 17,200, 17,700 | 197, 189 | 162, 152 |

The proxy costs more than the cluster. Its cache of pattern matches is keyed by the matched text, which never repeats here, so it is off now. Half of the rest is the kernel's work for two hops.
More threads cost more, since each has its own HTTP/2 connections, but the file sets no count, which would cap the rate. A node's HTTP/1.1 path is kernel time too: the write is 20% of all samples, the read 4%.
On a quiet machine, HTTP/1.1 to random nodes held 120,000/s with a p99 of 35 ms at 79 µs (one run of 8 s).
