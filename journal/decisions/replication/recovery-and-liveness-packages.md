# Recovery and liveness are packages of their own

**Problem.** `raftGroup` had 156 methods in 26 files. Its state was three nullable pointers, and a recovery without a leader proceeded when
the function that described its wait to an operator returned an empty string. The failure detector read the fields of the Host and of every group.
Neither could be tested without the simulator.

| Option | Result |
|---|---|
| Move the whole recovery protocol, behind an interface to the log and Raft | Not built. It reads the log, the history chain, the epochs and the RawNode, so the interface would be most of `raftGroup`. |
| **Move the decision: `Evaluate(round)` returns a term, a target and a typed reason** | Chosen. Messages, timers and writes stay in `replication`. |
| Give the detector a snapshot of the replicas at each tick | Rejected. It reads their stall before and after its clock advances, and when it sends a probe, so the traces would change. |
| **Give it an interface of five methods** | Chosen. |

The digests of 150 simulator seeds were equal before and after. The RawNode stays a nullable pointer: it is also absent while a verified
replica waits for a sync, which is no stage of recovery.

The floor of earlier entries is now the target position, and a set of members is a `layout.MemberSet`.
