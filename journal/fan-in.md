# Fan-in at leaders

**Problem.** With requests at random nodes, a leader of a large cluster gets about one checkout per message, and a message costs it
90 µs on a small machine. The first release sent such checkouts through payment leaders from 60 nodes on, with 10 ms of waiting on each hop, at any load.

| Option | Assessment |
|---|---|
| A grid of √N relays | The least fan-in, but every node is on some path, so 2% of degraded machines would set the p99. Not built. |
| Each gateway decides by its own batch sizes | It cannot know whether the leader is busy, so an idle large cluster would pay the hop. Not built. |
| **The leader asks for its own followers** | They are nearly idle and already connected to it. The gain is at most fourfold. |

A gateway follows the request for 2 s and then tries the direct way, so the leader keeps about as many direct messages as its limit.
A relayed call that is overdue goes directly, and the next follower is used afterwards.

Simulated, 2-core small machines, HTTP/1.1 to random nodes; p50 and p99 in ms:

| Direct messages per second | 100 nodes, 150,000/s | 300 nodes, 300,000/s |
|---|---|---|
| **3,000** | 45, 60 | 45, 63 |
| 10,000 | 55, 84 | 60, 200; 12 changes of leader |
| No relays | 55, 84 | 126, 286; 37 changes of leader |

Lower limits were not tried: the five other nodes of the smallest cluster can send 2,000 messages a second.

## Other limits that the simulator shows

| Run | Result | Limit |
|---|---|---|
| 15,000/s on 10, 100 and 1,000 (1-core) nodes | p99 27, 32 and 36 ms | |
| 100 nodes, routed, 450,000/s | p99 54 ms | Order leaders and the hot SKU's leader use 1.3 cores, payment leaders 0.5, followers 0.2 |
| The same with 75 order and 25 payment nodes | p99 53 ms | Only the hot SKU's leader; order leaders use 0.7 cores |
| 100 nodes, a zone lost at 270,000/s | Longest wait 266 ms; 99 ms at its return | |
| 950 1-core nodes, 50 generators, 1.5 million/s | All commit, p99 170 ms | The hot SKU's leader is saturated. Order leaders use 0.83 cores, and most of their writes go to generators. |
| The same with 30 generators, and SKU reads sent to followers | p99 121 ms | The hot SKU's leader is still saturated |
| 300 nodes, 1.2 million/s, with those reads | p99 74 ms | |
