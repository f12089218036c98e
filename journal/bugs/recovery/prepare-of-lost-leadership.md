# Old order disks aborted an acknowledged charge

Found by an independent tester of recovery (a model): the latest disks then had an order without its charge.

**Cause.** Opening a stream compared and resolved at once, and presumed an abort for unknown leaderships.

**Fix.** A stream starts with its leadership's history point, and an unconfirmed group resolves nothing.

**Test.** `TestUndeliveredCheckoutSurvivesStartFromOldDisks`.

**Cost.** An order group that returns to disks from before an election used to resume by itself if the tallies matched. It now reports `rolled_back`, and it and its payment groups
answer 503 until the latest disks return or `trust-disk` is run, even if no commit was lost. The reservations stay until then.
The two cases cannot be told apart: a participant holds the same prepare whether the lost leader never got its votes, or committed it and answered the client.
A crash, a reboot or a consistent copy of both databases loses no leadership that a peer knows, so it needs no operator.

**Replaced test.** `TestRollbackWithoutLostCommitsNeedsNoOperator` required that automatic abort, and so the bug. `TestPrepareOfLostLeadershipIsResolvedOnlyWithConsent`
has the same faults and final checks. It also requires the report and the kept reservation before the consent.

**Limit.** After a reboot, a copy from within the last leadership that lacks no delivered commit is not recognized: it equals a power loss before the decision.
