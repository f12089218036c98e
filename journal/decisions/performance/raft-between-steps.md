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

The load simulator runs each iteration at one instant, so it does not model this, and overstates the latency of busy single threads.
