# A cut-off node told a waiting consumer that it had caught up (N113)

- **Found by** an independent tester of networks (a model): an empty page arrived over 3 s after an acknowledged order.
- **Cause:** at the end of a `wait`, the node returned its first read. A watch that had been unanswered since the cut looked like one without events.
- **Fix:** it reads once more. Requiring a recent answer of the watch would have left a window as long as one watch.
- **Test:** `TestWaitEndsWithEmptyPageOnlyIfItsGroupsStillAnswer`.
- **Cost:** one more read of each group per empty wait. With a group down, the 503 comes up to 5 s after the wait's end. A node that is stopping still returns its earlier read.
