# `trust-disk` gave up a running member's log because a later frame was corrupt

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of [the fix for silent sources](trust-disk-dropped-log-of-silent-source.md) (a model), on real processes. With one corrupt frame after the last checkout, the same trigger lost all of the group's checkouts.

**Cause.** That fix covered only intact logs. An automatic recovery may ignore a damaged log as one of the two tolerated ones, but `trust-disk` is for groups beyond that tolerance.

**Fix.** A trusted replica awaits every log without its store that is longer than its floor, while that log's member runs.

**Cost.** If no member has the checkpoint, that member needs `trust-disk` too.

**Test.** `TestTrustDiskAwaitsCorruptLogOfRunningMember`.
