# A group's time stayed ahead of its corrected clocks (N104, U5)

**Found by** a study on forty machines (a model).

**Symptom.** The clocks were an hour ahead for 10 s, during which one write committed. After their correction, a future sale sold, a running one declined, holds did not expire, and `status` passed.

**Cause.** No leader issued a time below the logged one, by design.

**Timestamps cannot keep their order.** Let a write have T + 1 h, and a sale start at T + 30 min. A later order at the true time T that follows that write has a `created_at` within the sale, but must not have its price.
So one of three rules ends: the order of timestamps, right prices, or that `created_at` decides the sale and `expires_at`. A second, hidden time would keep the first two, but every record would show one wrong
`created_at` for as long as the error was, perhaps decades. The first write cannot be refused either, because clocks that jump ahead look like slow ones that are corrected.

**Fix.** Once three members' round trips in the current term prove that the last timestamp is over 3 s ahead, the leader logs `TimeSetBack` and ends its term. The command lowers the logged time and the
time before which no hold is active; without the latter, a later leader would skip the new holds. No fault of two clocks can cause that lead. `status` lists the interval for a day.
A refund or the end of a hold still gets at least its subject's time. A hold from the wrong period keeps the `expires_at` that its client was told.

**Tests.** `TestPricesAndExpiriesFollowCorrectedClocks` (sim), `TestSourceIsAheadOnlyAfterMajorityIsSetBack`. `TestTimestampsDoNotDecreaseWhenAllClocksAreSetBack` now sets the clocks back by 2.5 s instead of 120 s.
No test sets the clocks of real processes.

**Cost.** Timestamps decrease at such a correction. The command needs cluster version 2; before it, `status` fails with `time_ahead`.
