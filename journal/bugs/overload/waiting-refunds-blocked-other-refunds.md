# Refunds that waited for a failed group blocked all other refunds

**Found by** an independent tester (a model), as a regression of [hidden work](../../decisions/overload/hidden-work.md). With one inventory group down and 1,000 waiting refunds of 100 lines, 87% of the refunds and releases of healthy groups got 429.

**Cause.** At most 4 MiB of work waits outside the window, which was now about 550 such refunds. The next ones waited inside it, and filled it.

**Fix.** A return that must wait for an unreachable group, and cannot leave the window, gets 429 itself. Checkouts had the same flaw at 4 MiB. They get that 429 only after 2.5 s of silence, since a stall sheds nothing.

**Rejected,** by reasoning: counting only a waiting refund's own bytes. 40,000 of them would keep their plans in memory, and reach the group together on its return.

**Test.** `TestParkedRequestsBeyondMemoryLimitAreShedAndBlockNoOthers`. On real processes, all 200 unrelated returns succeeded, with a median of 25 ms.

**What remains.** The slowest of those took 1.4 s. The probable cause is that attempts which start before the group counts as unreachable keep the window until their timeout.
