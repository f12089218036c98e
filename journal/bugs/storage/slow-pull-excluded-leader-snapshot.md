# A pull from a slow member kept the leader's snapshots out

**Found by** an independent tester of the storage fixes (a model). After one failed transfer, an erased replica pulled from a member with a link of 2 Mbit/s.
It had 13 of 171 MiB after 60 s, and had refused 60 snapshots of the healthy leader. This was a regression of [the limit of one snapshot](concurrent-snapshots.md).

**Cause.** The pull took the failed push's term, and only a higher term replaced a transfer.

**Fix.** A push replaces a pull of the same term after 5 s. Each replacement doubles that timeout until a transfer completes, so a leader whose pushes
always fail cannot starve the pulls. A minimum rate was rejected: no one value suits every network.

**Test.** `TestPushReplacesPullAfterTimeoutThatDoubles` fails without the fix.

**Cost.** A fast pull of a large store is discarded too, which wastes 5 s. If all the leader's pushes fail, the discarded pulls total less than twice the complete one.
