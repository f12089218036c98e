# Paced handshakes outlasted their stall

**Found by** an independent tester (a model), an hour after 3e2e10c3 added the pacing. No release had it.

**Symptom.** TLS clients without keep-alive sent 400 checkouts/s to one node, which paused for 2 s while the payment nodes gained 200 ms of delay. It then committed 50 to 90/s until the run ended 20 s later, on idle cores.

**Cause.** [The pacing](../../decisions/overload/connection-storms.md#handshakes-yield-to-queued-writes) took a rise of the write latency for a lack of CPU time, and never measured that.
It also took a short accept queue for timeouts, but 100 accepts per second keep that queue short. The wrong guess was that the test for timeouts excludes clients without keep-alive.
Only the drift of the base latency ended it, after 50 s per second of added latency.

**Fix.** The listener paces only while the node's `contentionMeter` reports under 10% of idle time, and for at most 4 s. It starts again only after its conditions were absent for 3 s.
The first rule protects idle nodes. The second protects a node whose cores stay full for another reason.

| Build | Seconds under 80% of 400/s, of the last 17 | Seconds to recovery: ten TLS nodes on 4 cores, 15,000/s, all paused |
|---|---|---|
| No pacing | 5, 5 | Over 7, over 7 |
| Unbounded pacing | 17 | 3, 2 (the earlier runs) |
| Contention, at most 2 s | 3, 3 | 2, 2 |
| **Contention, at most 4 s** | 4, 2 | 2, 4 |

The late seconds that remain begin 9 s or more after the pause, also without pacing. The tester attributes them to elections on the slow links; they were not traced.

**Rejected.** A revert, since the ten nodes did not recover without pacing. A limit of 2 s, since their storm fills the cores for about that long, and a storm that outlasts the limit gets no second period.
Ignoring the short accept queue was not tried: paced clients time out too, so cancelled writes could sustain the pacing as well.

**Cost.** On saturated cores, clients without keep-alive can still get only 100 handshakes per second and node for 4 s. A node that writes under 2,000 index entries per second, such as one without replicas, never counts as contended, so it never paces.
The listener reads `/proc/stat` at most every 100 ms, and only while writes queue and clients time out.

**Test.** `TestPacingNeedsCPUContentionAndEndsByItself`, which fails without either rule.
