# Queues of new connections are bounded by time

An HTTP/1.1 client closes its connection when it times out, and retries on a new one. After a stall, 15,000 checkouts/s with six attempts become 90,000 connections/s.
A queue of fixed length in front of a slower step then delays each connection beyond its timeout, so none is served and the storm never ends.
Recovery needs little: a few hundred connections that are served in time carry the whole load.

The runs have ten nodes with data on tmpfs, and open-loop clients with a timeout of 500 ms, six attempts and no backoff. Clients, the node or proxy under test, and the other nodes have separate cores,
on a 32-vCPU machine with a load average of 12 to 120. Each figure is one run. A series is the percentage of checkouts that committed within 500 ms, in each second after the trigger's end.

## The node

One node on two cores gets 15,000 checkouts/s.

| Design | TLS, 2 s pause | TLS, threefold burst | Plain, 2 s pause |
|---|---|---|---|
| Accept everything, serve the newest first, close the departed | 9, 35, 60, 85 | Collapse | 30, 86, 100 |
| **Accept only what is served, and shorten the kernel's queue** | 29, 89, 99 | 76, 100 | 65, 100 |

The wrong guess was that accepting and closing is cheap enough. It took 0.6 cores, the Loop got 0.5, and the kernel's queue still stayed full, so even the newest connection was old.
Dropping only the departed cannot suffice either: the queue then settles at the clients' timeout.

The listener reads each connection's wait from `TCP_INFO`. If none in 100 ms waited less than 50 ms, it calls `listen` with what it served in 50 ms, and doubles the backlog once the wait is short again.
The first reduction [also needs clients that leave](../../bugs/overload/handshakes-for-departed-clients.md), a rule that is newer than the figures here.
A burst that the node absorbs still has the whole queue. In the storm the backlog was 16 to 104.

## HAProxy

Version 2.6 can neither change a backlog, nor see that a client has left before its handshake. The nodes use TLS.

| Plain HTTP, 3 cores, 7,000/s, all nodes paused | Result |
|---|---|
| `backlog 128` | Collapse |
| With `rate-limit sessions 2000` | 44, 100, but then 3,700 new inner connections/s |
| With that, and reuse at any number of descriptors | 79, 100 |
| **A short backlog, reuse, `tune.maxaccept 1`, four listeners in the second hop** | 21, 87, 100 |

| `--certificate`, RSA 2048, leader paused | 3 cores, 6,000/s | 1 core, 2,500/s |
|---|---|---|
| The last row above | Collapse | Not run |
| `maxsslrate 800` | Recovers during the pause | Collapse |
| **Reset above 48 handshakes per thread** | Recovers during the pause | Recovers within 1 s |

Fixed rates recover a little sooner, but fit one machine: they are too high for a small proxy, and cap clients without keep-alive on a large one.
The limit per thread scales. Its price is a reset where a rate would queue, so it applies only for 2 s after a client has abandoned a request. Clients that wait cause no storm, and get none.
[Silent connections do not count](../../bugs/overload/proxy-tls-collapse.md), which is also newer than the figures.

## Results

The number of whole seconds after the trigger's end from which on 99% of the checkouts were timely. A pause or a threefold burst lasts 2 s. The aim was 3 s, at 15,000/s or half of the capacity.
A killed leader failed no checkout in the five runs that had one after a recovery.

| Target | Rate | Leader paused | All paused | Burst |
|---|--:|--:|--:|--:|
| One node, 2 cores, plain | 15,000 | 1 | 1 | 0 |
| One node, 2 cores, TLS | 15,000 | 2 | 2 | 1 |
| The same with 1 KB of metadata, two runs | 11,000 | **4**, 2 | 2 | **5**, **4** |
| Ten nodes that share 4 cores, plain | 15,000 | 0 | 2 | 0 |
| The same with TLS | 8,000 | 0 | 3 | 0 |
| The same with TLS | 15,000 | 0 | **5** | 0 |
| Proxy, 3 cores, plain, 1 KB of metadata | 7,500 | 0 | 2 | 1 |
| Proxy, 3 cores, RSA 2048 | 7,500 | 0 | 2 | 1 |
| Proxy, 2 cores, P-256, `--single-hop` | 4,500 | 0 | 1 | 0 |
| Proxy, 1 core, plain | 2,500 | 0 | 1 | 0 |
| Proxy, 1 core, RSA 2048 | 2,500 | 0 | 2 | 2 |

The misses are above half of the capacity: that node committed at most 19,000/s, and the ten nodes use over 3 of their 4 cores at 15,000/s. Handshakes then take the cores that would drain the backlog,
since they yield to a Loop only while it has unread sockets. With two cores instead of four for the clients, the ten nodes never recovered from a pause of all, but the clients' own iterations took 1.2 s, so those runs show nothing about the nodes.

**Cost.** Cores in use without a fault, before and after, in three alternating runs. The standard workload was not timed; its requests gain one atomic load.

| | Before | After |
|---|---|---|
| One node, plain, 15,000/s | 0.69, 0.68, 0.68 | 0.72, 0.70, 0.67 |
| Proxy with TLS, 7,000/s | 1.23, 1.77, 1.51 | 1.25, 1.55, 1.51 |

Clients without keep-alive still get 4,000 plain or 1,200 TLS connections per second through three cores, the rates that were tried.

## After the review's fixes

One run each, at a load average of about 60. From 10 s after the last pause on, all checkouts were timely: at a plain node, at a TLS node, and through the proxy with RSA 2048 at 6,000/s.
The plain node needed 1, 1 and 3 s after its three pauses, the TLS node 1 s, and the proxy recovered during each pause.
At a load average of 130, with other work on its cores, the proxy alternated between timely and late periods with either rule. The old rule's run had 62%, and two runs of the new one missed 95% already before the pause, so they decide nothing.

## Handshakes yield to queued writes

The two misses above were measured again, and the proxy at 15,000/s. The machine was shared with other builds and tests.

**Ten nodes on 4 cores, TLS, 15,000/s, all paused.** They completed 4,000 to 7,000 handshakes/s, which took 40% of their CPU time. That left about 13,000 commits/s, so the backlog grew, and the established connections timed out too.
About 2,000 connections would have carried the load. Handshakes yielded only to their own process's Loop, and here the contention is between processes. In 7 of 13 runs of all builds the same feedback began before the pause, in some of them beside a lagging generator.

A node now starts one handshake per 10 ms while its HTTP/1.1 writes take 100 ms longer than their recent minimum, and clients time out. Each condition excludes a case in which more connections help:
distant zones or a slow disk (the minimum), one group's outage (only answered writes count), patient clients without keep-alive (timeouts), and thousands of HTTP/2 storefronts that move (only HTTP/1.1 counts).
That was wrong for clients without keep-alive, whose timeouts [the pacing itself sustained](../../bugs/overload/paced-handshakes-outlasted-stall.md). It now also needs saturated cores, and ends after 4 s. The figures below precede that.

| Build | Seconds to recovery, by run | Runs whose generator lagged by over 500 ms, which decide nothing |
|---|---|---|
| Before | 5, 3, over 6, over 6 | Over 9, over 6, over 6 |
| Only a short accept queue counts as timeouts | 3 | Over 6, over 6 |
| **Cancelled writes count too** | 3, 2 | Over 6 |

Only the last two runs of the first row alternated with the last row. The second row did not end the storms that began without a fault, presumably because no connection waited long in the accept queue.

**One node on 2 cores, TLS, 1 KB of metadata, 11,000/s.** After a pause and a burst it needed 3 and 2 s before, and 4 and 3 s with the second row's rule: no gain, and one run each. Its handshakes already yield, at 300/s.
It commits 15,000 to 20,000/s, and the 30,000 attempts in progress drain at the surplus or expire after their six attempts, which last 3 s. That rate is 58% of the capacity, so only a cheaper checkout helps.

**The proxy at 15,000/s**, with the nodes on 4 cores:

| Clients | Proxy's cores; in use | Generator's cores | Leader paused | All paused | Burst |
|---|---|--:|--:|--:|--:|
| Plain | 7; 3.9 | 7 | 0 | 2 | 1 |
| TLS, RSA 2048 | 7; 4.4 | 7 | 1 | 3 | 2 |
| The same | 6; 4.2 | 4 | 1 | Never | Never |

The last row, and a run in which two generators shared their cores with tests, say nothing about the proxy's recovery: the generator's iterations took over 500 ms, so its own connects timed out.
In both runs with seven cores, 1 to 10% of a second's checkouts were late near the end of the ramp, when a burst of new connections filled the proxy's cores.
