# A repeated `trust-disk` discarded the writes of a running member

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of [the fix for such loops](trust-disk-loop-prevented-election.md) (a model). Three members were empty, one was down, and the fifth had all data behind a link of 3 to 10 Mbit/s.
With a `trust-disk` every second, 800 to 1,000 of 1,001 orders were lost in 6 of 6 runs, and a retry charged again. The second release did the same with one every 3 s.

**Cause.** The holder's own appends delayed its probes, and 2 s of silence counted as its failure. The repeat then discarded its floor, and skipped the wait for its report.

**Fix.** A member counts as running until its connection ends or it has been silent for 30 s. While appends arrive, a repeat keeps the floor. The tester's script now loses nothing at either interval.
That was not enough for [a slower link](trust-disk-dropped-queued-report.md), [a reset](trust-disk-dropped-holder-after-reset.md), [a long checkpoint transfer](trust-disk-dropped-log-during-transfer.md) or [a restart](trust-disk-forgot-holders-at-restart.md).

**Tests.** `TestRepeatedTrustDiskAwaitsSilentHolder` and `TestRepeatedTrustDiskKeepsFloorDuringLongCatchUp` (sim). `TestRepeatedTrustDiskReplacesFloorOfLostMembers` gave up a powered-off holder after 3 s, which was this bug.
It keeps the 3 s for an erased one, and has 31 s for that case. For the same reason, seed 242 of `TestRandomDiskHistories` exceeded its 20 s.
Those now start once no member waits for the missing one, or after 30 s.

**Cost.** `trust-disk` takes effect up to 30 s after a member was paused, cut off or powered off, instead of 2 s.

**Limit.** A holder from which nothing arrives for 30 s counts as missing, and the operator's consent gives it up.
