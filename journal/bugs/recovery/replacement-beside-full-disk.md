# After a replacement and a power failure, one full disk stopped its group

**Found by** an independent tester of the recovery fixes (a model). One member's disk was full, another member was replaced, and all machines lost power. No checkout committed until that disk had space.

**Cause.** A node saves a higher generation before it starts, and a rebooted majority waits for all five members.

**Fix.** From cluster version 2 on, a member that cannot write the table keeps it beside its high-water mark, as it does the disk epochs, and retries the write every second.
A restart reads it there. A reboot loses it only together with the mark, so the disk is verified again by a leader or by all members, whose messages bring the table.

If three informed members lose it that way, keep an old `cluster.toml` and cannot reach the new machine, they can recover with the old one. Its disk epoch is stale, so it first takes a higher one on three members.
That makes the new machine's disk stale in every quorum, and its next recovery informs them again. The two never vote as one member.

**Rejected.** Starting with the generation of `cluster.toml` alone, as a gateway does: after a restart with an older file, the mark would prove a disk that has forgotten the replacement.
The previous release would do the same with the table in memory, hence the version. Starting without the generation does not help, because a node exchanges no message with informed peers then.
Space that is reserved for the file would not help on a copy-on-write file system, and was not tried.

**Tests.** `TestClusterRecoversFromPowerFailureBesideUnsavedReplacement` on real processes, `TestUnsavedGenerationOutlastsRestartAndReachesDisk`, `TestUnsavedGenerationPreventsStartOnlyBeforeUpgradeEnds`.

**Cost.** None in speed. Before `finalize-upgrade`, the node still waits for space.

The same tester saw a full btrfs volume stop a recovery if `--run-dir` survives the reboot. That directory must be memory-backed.
