# After `stop-writes`, `--can-stop` and `recover-quorum` failed

- **Found by** an independent tester of the operator's tools (a model). 67b5aa4f has it too.
- **Symptom:** `status --can-stop` refused every node with "no reachable leader". `recover-quorum` recovered the groups, waited for its timeout, and exited with status 1.
- **Cause:** both relied on the probes of a checkout's path, which a leader refuses while writes are stopped, so that load balancers leave the cluster.
- **Fix:** `/readyz?voting=true` leaves out those probes, and still requires each replica to catch up. `recover-quorum` then requires a leader in every group instead.
- **Test:** `TestChecksOfMembersPassWhileWritesAreStopped`.
