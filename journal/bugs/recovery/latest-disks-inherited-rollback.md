# The latest disks inherited a rollback

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

**Found by** `TestRandomDiskHistoriesWithLittleEvidence`, in 4 of its first 5,000 seeds (674, 1161, 1810 and 3227). It was not shown on real processes.

**Symptom.** A set ran on five old disks, and the latest ones returned one at a time before a peer had proven the rollback. A group that had lost nothing
stayed `rolled_back`, or asked for the latest disks of members that had them. No answer was wrong.

**Cause.** That group's log on the old disks continued the latest one, so a returning disk followed it. With the log it inherited the record that the group had
[recovered from five short logs](../recovery/five-short-logs.md), which a peer later held against it. Only a proven loss kept returning disks out.

**Fix.** While such a recovery is unconfirmed, a disk that had no part in it, is not empty and is not known to be old takes no floor from that log,
neither by a fence nor from reports. The exception is the fifth member of a consistent copy, [before its first leader](latest-disk-joined-leaderless-copy.md), and [a latest disk can pass for it](latest-disk-joined-first-election-of-copy.md). The rule only withholds floors.

**Rejected.** Not inheriting the record: one latest disk that had lagged could then lead, and serve without the lost writes.

**Cost.** A member of a consistent copy that lacks the mark's evidence, and misses the first election, joins only after the group is confirmed.
That caused [an outage](../recovery/late-member-of-copy-stayed-out.md), and [`trust-disk` during the wait](../recovery/trust-disk-outlived-leader-of-copy.md) another.

**Test.** `TestLatestDisksReturnBeforeRollbackIsProven` fails with either half of the rule undone. Its first version passed without the fix,
because the group that should have lost nothing had logged its neighbor's position.
