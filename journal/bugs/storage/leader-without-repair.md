# A leader that could not repair its store kept leading

**Found by** an independent tester of disks (a model). A leader with a bad block, and no room to rewrite the file, refused rows that four members had intact.

**Cause.** The choice of a leader ignored damage unless it stalled the apply.

**Fix.** After six failed attempts of a repair, a node counts as degraded until the damage ends, and transfers its groups. The first attempts often
fail only because the sources need a checkpoint.

**Tests.** `TestNodeIsDegradedWhileRepairFails` fails without the fix. `TestRepairIsFailingUntilDamageEnds` covers the store's part.

**Cost.** While all five members have such damage, none is a target for a voluntary transfer. Elections are unaffected.
