# Prepares followed a participant's retirement (U64)

**Found by** a model, on real processes: a retired group kept transactions in doubt. The first fix only stopped reporting them, and they stayed in its checkpoints until its deletion.

**Cause.** The leader accepted batches until it had applied the retirement, so those in between followed it in the log. Their coordinators send no decision.

**Fix.** The leader stops accepting them when it proposes the retirement. That proposal either commits or ends with its term.

**Rejected.** Skipping the batches in `Apply` would let replicas of two releases differ. The count stays hidden for a log that the previous release has written.

**Test.** `TestRandomFaultsWithResizes` now fails at any batch after a retirement. Without the fix, 3 of its first 12 seeds do.

**Cost.** None. Those batches got only refusals, and their coordinators retry at the successors.
