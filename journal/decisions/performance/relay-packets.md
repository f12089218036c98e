# The packets of unrouted traffic

**Problem.** On 40 machines, unrouted retail traffic made each follower exchange six times the packets of routed traffic, and doubled the p99.

## What they carry

The load simulator has the same count: 40 measured virtual machines, 70,000 unrouted carts/s of which half are declined, no reads. Writes to peers per second on all nodes, one seed:

| Content | Writes/s |
|---|--:|
| Requests to a [relay](../../experiments/performance/fan-in.md), and its responses | 35,000 and 36,000 |
| Requests to a leader, and its responses | 11,000 and 13,000 |
| Liveness queries from a leader, and from a relay | 4,000 and 21,000 |
| Liveness replies, which go straight to the leader | 24,000 |
| Stream batches and votes | 7,000 |
| Raft and probes | 21,000 |

A node has about 170 requests a second for each of 15 leaders, so nearly every request, response, query and reply is a packet of its own. Besides,
a quarter of the gateways chose the leader of a set's other group as their relay.

Bare TCP acknowledgements add a quarter to a half: 27% of the data segments between ten real nodes at 12,500 carts/s, and 49% between 40 at 2,000/s (`ss -ti`). Linux acknowledges every second small segment
that no answer has followed, at the read, and no socket option prevents it.

## Options

Simulated, four seeds; p99 in ms. Packets exclude Raft, and are the mean of the seeds at 70,000/s.

| Design | Packets/s | p99 at 70,000/s | At 110,000/s |
|---|--:|---|---|
| Before | 131,000 | 69, 91, 74, 71 | 145, 633, 87, 84 |
| One relay per set, which leads no group | 117,000 | 69, 85, 71, 67 | 171, 495, 82, 83 |
| That, and a relay's responses and queries wait for its round | 97,000 | 68, 84, 73, 74 | 656, 1,047, 87, 83 |
| That, and replies wait for their gateway's round | 87,000 | 76, 89, 82, 78 | 90, 122, 89, 86 |
| That, but replies return through the relay | 94,000 | 74, 90, 86, 80 | 85, 352, 108, 86 |
| **One relay per set; the three wait for rounds only at a latency of 50 ms or more** | 118,000 | 68, 80, 77, 69 | 74, 210, 84, 80 |

With one seed each: a hub in the sender's own set, for all destinations, had 79,000 packets and a p99 of 75 ms. It would concentrate five nodes' traffic without combining any in a cluster of hundreds of leaders, so it was not built.
Rounds of 6 ms, and relays from 1,000 direct messages a second, changed the packets by under 2%.

With a zone cut off at 100,000/s, the p99 of its first second was 275 to 607 ms against 295 to 353 before, and that of the next two 86 to 168 ms against 92 to 240.
A gateway still finds each dead relay by a timeout. The leader could name its live followers instead, which was not built.

**The wrong guess** was that fewer packets lower the latency. Until a machine saturates, each wait for a round costs more than its packets did.

## Machines that packets saturate

Real machines then showed that regime: at 50,000 retail carts/s, before any of this, the p50 was 76 to 87 ms, followers had 24,800 segments/s and leaders 42,000, and steal time grew with them.
So from the same 50 ms on, three more rules apply. Simulated with equal machines, 62 µs per packet in the tunnel and 45 per write, at 55,000/s; p50 / p99 in ms of the second 1.5 s, four seeds:

| Design | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| The one above | 132 / 1,344 | 227 / 1,427 | 54 / 118 | 66 / 1,346 |
| A gateway stays with its relay, and liveness replies return through it | 59 / 1,140 | 56 / 252 | 49 / 110 | 61 / 924 |
| **That, and rounds with relayed calls last a seventh of the latency, up to 12 ms** | 53 / 759 | 85 / 1,275 | 52 / 132 | 54 / 191 |

The first two spare the leader, which otherwise keeps 3,000 direct messages a second and gets each reply alone. They were not measured apart. The results are noisy, and none is from real machines.
At 42 µs per packet the latency mostly stays below 50 ms, and the three designs do not differ. The waits are part of the measured latency, so a cluster just below 50 ms can stay in this mode after a peak.

## What stands in the way of 1.3 times the routed p99

In the first seed, routed traffic has a p99 of 36 ms at 50,000/s, and 47 ms once half of it is declined, which takes a third round. That is the whole allowance before any forwarding.
Forwarding adds two hops and two waits for a round. Only a client that routes avoids them.
