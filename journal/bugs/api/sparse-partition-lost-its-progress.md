# During one group's outage, a sparse partition got none of another's events (N159)

- **Found by** an independent tester of the core (a model), with 200,000 events of other partitions before the next one.
- **Cause:** the failed group used up the page's time, and the 503 discarded the healthy group's advanced position.
- **Fix:** such a page is empty, with `has_more` and the new cursor. It is 503 only once the healthy groups are at their end.
- **Test:** `TestFailedGroupLeavesPageToSparseEventsOfAnother`.
- **Limit:** each page still waits 5 s for the failed group.
