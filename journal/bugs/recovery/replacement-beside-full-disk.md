# After a replacement and a power failure, one full disk stops its group

**Found by** an independent tester of the recovery fixes (a model). One member's disk was full, another member was replaced, and all machines lost power. No checkout committed until that disk had space.

**Cause.** A node saves a higher generation before it starts, and a rebooted majority waits for all five members.

**Rejected.** Starting with the generation of `cluster.toml` alone, as a gateway does. The replacement recovers on the promise that this member never counts the old machine again.
After a restart with an older file it would, and two machines would vote as one member. Space that is reserved for the file would not help on a copy-on-write file system, and was not tried.

**Test.** `TestUnsavedGenerationPreventsStartAsExpected`, expected to fail. The bug is open.

The same tester saw a full btrfs volume stop a recovery if `--run-dir` survives the reboot. That directory must be memory-backed.

## A fix that was undone

Commit ed35e1fe let such a member keep the table in memory beside its high-water mark, from cluster version 2 on, and retry the write. The cluster then recovered on real processes.
But a reboot loses that table. An independent tester (a model) let three members learn a replacement on full disks, and rebooted them with the old `cluster.toml`. The replaced machine led and committed again in 3 of 3 runs (`full_disks_beside_replaced_machine.py`).
Nothing was lost, but letting a retired machine in is worse than a wait that ends with free space, so that part was removed. Space that is reserved for the file remains untried, and would not help on a copy-on-write file system.
