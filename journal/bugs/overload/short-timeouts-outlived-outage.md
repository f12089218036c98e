# Batch items of a distant group got 503 long after its outage

**Found by** an independent tester of the clients (a model). The fix in `outage-delayed-other-groups.md` had caused it.

**Symptom.** After a group over 250 ms away had returned, its items in mixed batches still got 503 after 30 s. Single checkouts committed.

**Cause.** Each item that missed its short timeout counted as evidence of the outage, which gave the next item a short timeout.

**Fix.** Short timeouts need a failure within the last 10 s of a call that had its full time. If there is none for 4 s, one item gets its full time.

**Rejected.** Ending the outage at a late `Expired` would miss relayed calls. Giving the copy its full deadline would let a cause after the 503 decline it.

**Test.** `TestShortTimeoutsLastAsLongAsTheOutage`.

**Cost.** During an outage, one batch in 4 s per event loop may wait as before. Such a distant group's items can get 503 for 10 s after its outage.
