# A removed machine kept running, and a gateway forgot a replacement (N135)

**Found by** two independent testers (models).

## A spare that had replaced a member

- **Symptom:** after a shrink had freed it, `remove-nodes` succeeded, but the process kept committing writes.
- **Cause:** the removal raises the entry at the machine's own index. The process runs under the member's index, and only that entry was checked for frames and for the exit.
- **Fix:** `Generations.FindSuccessor` checks both entries. Frames, handshakes, the exit and the start all use it, so peers also cut off a process that has not heard of its removal.
- **Rejected:** raising the member's entry in the topology, which changes what the previous binary derives from the same topology.
- **Tests:** `TestRemovalFencesBoundMachine`, `TestRemovedBoundMachineDoesNotStart`. **Cost:** one comparison per check of a frame.

## A gateway without a writable data directory

- **Symptom (U19):** after a restart it accepted a machine that a spare had replaced, and served its topology.
- **Cause:** it adopted bindings without saving them, so that an automatic replacement would not cut it off.
- **Fix:** it saves the table beside the high-water marks, in memory-backed storage, before it processes what follows.
- **Test:** `TestGatewayWithoutUsableDirectoryKeepsBindingsAcrossRestart`. **Cost:** each gateway has a directory in `/dev/shm`, if it can create one.

## The same gateway after a reboot

- **Symptom:** it has no storage left, and equals a new one. Until its first handshake with an informed node, it forwarded requests to the replaced machine and believed the answers. So did any gateway that had been down during the replacement.
- **Fix:** a gateway's process exchanges only the Agent's messages with a replica set until three of its members have answered its report. A new machine votes only after three other members have its generation,
  so one of those answers follows a table that fences the old one. Three members of the metadata group admit all nodes, because a binding is committed there.
  The first report goes to those five anyway. Only if they fail does the gateway ask the other sets, from its second tick on. The previous release answers alike.
- **Rejected:** refusing unsaved bindings would stop all those gateways at each automatic replacement. Waiting for the metadata leader, or for a corroborated topology, would make checkouts depend on the first order set.
- **What cannot change:** the gateway completes the TLS handshake with that machine, and may take its copy of the topology, marked as uncorroborated. It has nothing but its cluster file, so it cannot tell that machine from a member that is its only relay.
  That copy is an earlier epoch of the same history, and later than the file.
- **Tests:** `TestGatewayAdmitsOnlyReplicaSetsWhoseQuorumHasReplied`, `TestRebootedGatewayWithoutDirectoryUsesOnlyAdmittedPeers`, and `TestGatewayThatStartsWithoutMetadataGroupUsesOtherSets` for what must still work.
- **Cost:** one atomic load per received message. A gateway that starts while the first order set has no quorum serves about 1 s later, and connects to every member.
