# A new leader shed the retries of its failover after a stall of just under 500 ms

- **Found by** a model, in the load simulator. `TestZoneFailureAtPeakLeavesNoBacklog/no_retry_budget` failed with seed 4 of 1 to 4, and with its own seed after a change of the accounts' balance.
- **Symptom:** 13,556 checkouts were shed at a zone's loss, and one waited 2.2 s instead of 1.4 s.
- **Cause:** a new leader ignores a growing queue for 1 s, and again after each stall of 500 ms. This one waited 489 ms for the new inventory leader, so the wave of retries arrived as that second ended. A passing run had waited 503 ms.
- **Fix:** within that second, a stall of 400 ms renews it. Retries have already waited, so they time out sooner. Seeds 4 to 7 then shed nothing.
- **Rejected:** 400 ms at any time. Starved nodes have such intervals in a real overload.
- **Test:** `TestRetriesAfterStallOfNewLeaderAreNoOverload`.
- **Cost:** a real overload that follows such a stall is detected up to 1 s later.
