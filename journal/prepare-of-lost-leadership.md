# Old order disks aborted an acknowledged charge

Found by an independent tester of recovery (a model): the latest disks then had an order without its charge.

**Cause.** Opening a stream compared and resolved at once, and presumed an abort for unknown leaderships.

**Fix.** A stream starts with its leadership's history point, and an unconfirmed group resolves nothing. Cost: a lost leadership needs the latest disks or `trust-disk` even without lost commits. After a reboot, a copy from within the last leadership that lacks no delivered commit is still not recognized: it equals a power loss before the decision.

**Test.** `TestUndeliveredCheckoutSurvivesStartFromOldDisks`.
