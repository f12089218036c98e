# A removed machine kept running, and a gateway forgot a replacement (N135)

**Found by** two independent testers (models).

## A spare that had replaced a member

- **Symptom:** after a shrink had freed it, `remove-nodes` succeeded, but the process kept committing writes.
- **Cause:** the removal raises the entry at the machine's own index. The process runs under the member's index, and only that entry was checked for frames and for the exit.
- **Fix:** `Generations.FindSuccessor` checks both entries. Frames, handshakes, the exit and the start all use it, so peers also cut off a process that has not heard of its removal.
- **Rejected:** raising the member's entry in the topology, which changes what the previous binary derives from the same topology.
- **Tests:** `TestRemovalFencesBoundMachine`, `TestRemovedBoundMachineDoesNotStart`. **Cost:** one comparison per check of a frame.

## A gateway without a writable data directory

- **Symptom:** after a restart it accepted a machine that a spare had replaced, and served its topology.
- **Cause:** it adopted bindings without saving them, so that an automatic replacement would not cut it off.
- **Fix:** it saves the table beside the high-water marks, in memory-backed storage, before it processes what follows.
- **What remains:** after a reboot such a gateway has no storage left, and equals a new one. It accepts the replaced machine until its first handshake with an informed node. That machine has no quorum, so it commits and reads nothing.
  Refusing unsaved bindings would stop all those gateways at each automatic replacement, until an operator acts. `TestRebootedGatewayWithoutDirectoryForgetsBindingAsExpected` shows it.
- **Test:** `TestGatewayWithoutUsableDirectoryKeepsBindingsAcrossRestart`. **Cost:** each gateway has a directory in `/dev/shm`, if it can create one.
