# The recovery floor ignored a detached log

**Found by** a developer of the commit protocol (a model), with simulator seed 7403767.

**Symptom.** An entry was committed on three members. One rebooted onto an old log, one had a corrupt log, and the third lost only its store.
The group recovered without the entry, although the third log had it.

**Cause.** A replica whose log starts after its checkpoint reported only that checkpoint and its stored commit index, which lags.

**Fix.** Its report also has the end of the detached log. If that is beyond the floor, the others wait until a checkpoint has closed the gap.
After `trust-disk` they wait [while that member runs](trust-disk-dropped-log-during-transfer.md). A member also takes the commit of the detached log's
start from its request, if the term and the history ID show that both have the same entry there.

**Failed attempts.** Waiting for every undamaged detached log stopped 3 of 10,000 seeds for good: a log without its first segment has no damage flag,
and may need a checkpoint of an uncommitted entry. Such a log now counts as one of the two tolerated ones. Another 3 of 10,000 then stopped because only the detached
log knew that its start was committed, which led to the last part of the fix.

**Tests.** `TestFloorCoversDetachedLog` and `TestDetachedLogProvesCommitOfItsStart` in the simulator.

**Cost.** Reports and checkpoint requests have more fields. A recovery without a leader can wait for one checkpoint transfer. It needs `trust-disk` if the detached log starts
exactly with a term that no other member has, or [before they can identify its leader](detached-log-beyond-other-logs.md), and no other member has stored the commit of the entry before (`TestDetachedLogOfNewTermNeedsTrustDiskAsExpected`).
Seed 120059347, one of 100,000, ends in the same wait, there beside an empty and a corrupt disk.
So does seed 7103251 at fe337473: a leader is elected and stores entry 9, and 0.3 ms later it and one voter lose their stores and their first log segments. No append of that term had arrived.

**Later fix.** The detached log knew that its base was committed, but not that entry's term, so no member could tell whether it had the same entry. The history ID does not suffice:
a term's first entry precedes its new ID. Log format 5 stores the term of the commit index, and the request carries it (`TestDetachedLogOfNewTermProvesCommitOfItsBase`).
