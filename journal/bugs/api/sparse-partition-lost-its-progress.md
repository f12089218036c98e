# During one group's outage, a sparse partition got none of another's events (N159)

- **Found by** an independent tester of the core (a model), with 200,000 events of other partitions before the next one.
- **Cause:** the failed group used up the page's time, and the 503 discarded the healthy group's advanced position.
- **Fix:** such a page is empty, with `has_more` and the new cursor. It is 503 only once the healthy groups are at their end.
- **Test:** `TestFailedGroupLeavesPageToSparseEventsOfAnother`.
- **Beyond 64 groups.** A later tester (a model) still got only 503 with 140 order groups: the failed group used up the time of the first 64 reads, and the others never started.
  A page that would fail now reads on until every group has had its turn (`TestFailedGroupHidesNoEventsBeyondFirstFanOut`).
- **Limit:** each page still waits 5 s for the failed group.
