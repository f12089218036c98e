# After an outage, writes were backdated and an expired hold could be bought

**Found by** an independent tester (a model) of the [time bounds](../../decisions/commit/time-bounds.md), which had caused it. No release has it.

**Symptom.** After the order nodes were cut from each other for 10 s, 24 of 24 checkouts that were sent 4 to 5 s after their hold's `expires_at` committed, with a `created_at` 7.7 s before the request.
Before `finalize-upgrade`, 6 of 6 carts were also judged by the wrong side of a sale's boundary.

**Cause.** The estimate leads the confirmed time by at most 3 s. Readings go out once a second, so a new leader served with those from before the outage. Only new holds checked their age, and by their arrival, so buffered ones looked new.

**Fix.** No attempt starts unless a majority's readings were sent within 3 s. The wait asks for new ones, and keeps the request's admission, so that it does not admit the backlog.
Waiting while the limit of 3 s binds was rejected by reading: with two members down, a jump of the leader's monotonic clock and one fast wall clock would keep it binding for good.

**Test.** `TestTimestampAfterOutageDoesNotPrecedeRequest` (sim).

**Cost.** After an outage of over 2 s, the first writes can wait for 20 ms and one round trip.
