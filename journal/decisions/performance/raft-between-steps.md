# Raft runs between the steps of a long iteration

**Problem.** With one thread per node, [a sale](../../experiments/performance/sale-in-zone-failure.md) had twenty hops of 3 to 5 ms each, on a network that needs 1 ms.
A busy leader's iteration lasts about 4 ms, and sockets were read only at its start and written only at its end. An append waited for the rest of one iteration, the whole next one until its log write,
another until the LogWriter saw the completion, and a fourth until the acknowledgement left. With three live replicas, every quorum needs such a node.

All figures are of a shared machine. The settings alternated every 2 s within one run, without zone a and with logs in memory. Cells are the medians of each setting's seconds.

| Setting | 26,000 carts/s: p50 / p99 in ms; cores | 36,000 carts/s |
|---|---|---|
| Before | 44 / 158; 3.22 | 63 / 205; 3.56 |
| A completed log write is acknowledged at the start of an iteration | 40 / 140; 3.21 | |
| **That, and the primary Loop reads, runs and writes after any step that ends 0.5 ms after it last did** | 29 / 96; 3.36 | 45 / 126; 3.65 |
| The same after 0.2 ms, with steps of at most 0.5 ms | 31 / 104; 3.47 | |
| The chosen one, and rounds time out after 5 ms instead of 12 | | 42 / 139; 3.71 |
| The chosen one, and responses to other gateways leave only every 4 ms | | 49 / 159; 3.66 |

In a trace at 30,000/s, each hop between two nodes now takes 1.3 to 1.8 ms, and a wait for the log 0.2 to 0.3 ms.

**Cost.** A busy order node makes 3,400 peer writes per second instead of 1,700. The wrong guess was that holding responses back would recover that time: it saved nothing measurable.
With all ten nodes on two cores at 28,000/s, and on four at 15,000/s, neither the latency nor the CPU time changed.
Under overload on those two cores it [cost a fifth of the commits](../../bugs/overload/goodput-fell-on-shared-cores.md), so it is off while other nodes saturate the cores.

The failure detector now sees short iterations on a busy single thread, as it does on a node with several. It excuses less latency there, and the probes have less.

The load simulator runs each iteration at one instant, so it does not model this, and overstates the latency of busy single threads.

## What remains

The typical cart's 41 ms at 44,000/s now has 17 ms of waits for rounds, which last about 12 ms. Shortening them gained little, because the busy nodes are at 85%:

| Setting, against the chosen one in the same run | p50 / p99, ms | Busy nodes' CPU, % |
|---|---|---|
| Clients are read and forwarded every 4 ms, also during the replicas' rounds; 36,000, 38,000 and 46,000/s | 44 / 136 to 41 / 129; 43 / 139 to 41 / 126; 48 / 141 to 45 / 132 | 83 to 84; 84 to 87; 87 to 90 |
| The first, and no group waits for a later one's round; 36,000/s | 41 / 132 | 86 |
| The first, and a round starts before the clients are read | 47 / 144 | 86 |
| The first, and rounds time out after 6 ms | 43 / 132 | 91 |

The first is a steady 7% of the latency for 3% of the capacity. It was not kept, because capacity is what a failover lacks.

- **Messages and the log are a quarter of a busy node's time:** writes 9% of its core, reads 5%, the Host 3%, epoll and the log 3%. Of its 3,400 writes per second, 1,000 carry only responses,
  700 only liveness queries, 240 both, and 320 only clock readings, for expiries.
- **A collection stalls a single core.** Every 2 s it marks for 18 ms and sweeps for 8, and three of the runtime's workers then compete with the loop. It overlapped the worst phase of over a third of the slowest 1%.
  A lower priority for the other threads would spread it. That was not built: an unprivileged process cannot raise a thread's priority again, and any thread may have to take over a loop.
