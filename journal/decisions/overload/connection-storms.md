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

The listener reads each connection's wait from `TCP_INFO`. If none in 100 ms waited less than 50 ms, it calls `listen` with what it served in 50 ms, and otherwise doubles the backlog.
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
