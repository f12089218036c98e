# `/readyz` judged by three order groups

**Found by** an independent tester of the network (a model).

**Symptom.** With two of five order groups down, one node answered 503 although 60% of its checkouts committed.

**Cause.** Each node probed a fixed sample of three groups.

**Fix.** Each node probes all order groups. Widening the sample only after a failure was rejected: three healthy groups would still hide the failure of all others.

**Test.** `TestEachNodeProbesEveryOrderGroup` replaces a test that required this only of all nodes together.
`TestReadinessOfEachNodeCoversEveryOrderGroup` asks real nodes, and fails without the fix.

**Cost.** A node whose readiness is polled connects to every order leader. Its result is reused for up to 1 s instead of 100 ms, so it sends
at most 40 pings per second up to 40 groups, against 30, and one per group and second beyond.
