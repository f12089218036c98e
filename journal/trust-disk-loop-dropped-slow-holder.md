# A repeated `trust-disk` discarded the writes of a running member

**Found by** an independent tester of [the fix for such loops](trust-disk-loop-prevented-election.md) (a model). Three members were empty, one was down, and the fifth had all data behind a link of 3 to 10 Mbit/s.
With a `trust-disk` every second, 800 to 1,000 of 1,001 orders were lost in 6 of 6 runs, and a retry charged again. The second release did the same with one every 3 s.

**Cause.** The holder's own appends delayed its probes, and 2 s of silence counted as its failure. The repeat then discarded its floor, and skipped the wait for its report.

**Fix.** A member counts as running until its connection ends or it has been silent for 30 s. While appends arrive, a repeat keeps the floor. The tester's script now loses nothing at either interval.

**That was not enough.** An independent tester of this fix (a model) still lost orders at 1 Mbit/s, in 3 of 3 runs. Only probes counted as a sign of life, and the wait for a report ended after 30 s,
although it was queued behind other groups' appends. Any message now counts, and a member that has reported once is awaited for as long as it runs. That script then lost nothing in 2 of 2 runs.

**Two more timers.** The next tester (a model) lost a running holder's writes with a TCP reset of 1.5 s during the loop, and with one `trust-disk` while the holder copied a checkpoint for 43 s. The second release lost them too.
A reset now does not end the wait for a member that has reported, and the wait for a checkpoint lasts while its member runs. Both scripts then lost nothing, in one run each.

**Tests.** `TestFloorCoversDetachedLog`, `TestRepeatedTrustDiskAwaitsSilentHolder`, `TestRepeatedTrustDiskAwaitsHolderThatStillSends` and `TestRepeatedTrustDiskKeepsFloorDuringLongCatchUp` (sim). `TestRepeatedTrustDiskReplacesFloorOfLostMembers` gave up a powered-off holder after 3 s, which was this bug.
It keeps the 3 s for an erased one, and has 31 s for that case. For the same reason, seed 242 of `TestRandomDiskHistories` exceeded its 20 s.
Those now start once no member waits for the missing one, or after 30 s.

**Cost.** `trust-disk` takes effect up to 30 s after a member was paused, cut off or powered off, or was stopped after it had reported, instead of 2 s. A member that runs but has stopped reporting must be stopped.

**Limit.** A holder from which nothing arrives for 30 s counts as missing, and the operator's consent gives it up.

**Open.** A tester of the last change (a model) found that the wait for a checkpoint no longer ends if its only source reports and then dies (`TestTrustDiskAwaitsCheckpointOfStoppedMemberAsExpected`).
The change stays, since the earlier timeout lost writes. Ignoring the checkpoints of members that have been silent for 30 s is untried.
