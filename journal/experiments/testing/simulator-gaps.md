# Two things that the load simulator still lacks

**The real thread planner.** Replacing the simulator's copy of the earlier balancer by `placement.Planner` takes 40 lines, and all tests but one still passed.
With ten nodes of two threads on two shared cores at 30,000/s, the p99 rose from 30, 30 and 32 ms to 38, 48 and 59 ms in three seeds, whether or not followers were background loops.
That fails the first phase of `TestOverloadKeepsGoodputInEachSecond`, so it was not kept. Either the planner splits too readily on shared cores, or the model also needs the slices of followers and the shorter rounds of a further thread. Which one was not determined.
[A later review](review-of-loosened-tests.md#the-real-planner-u70) found that the planner splits too readily, and the simulator now uses it.

**Handshakes.** [400 nodes on 40 machines](../performance/forty-machines.md#third-run) waited 14 s at a zone's return. With 15 simulated nodes on two cores, the same 15 checkouts/s per node and a cut of 15 s, the longest wait at the return was 43 ms.
The simulator has no transport, so it has none of the handshakes, pings and relays whose number grows with the cluster.
