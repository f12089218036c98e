# The status page stayed green while a reload failed

**Found by** an independent tester of the operator's tools (a model). The retries of `failed-reload-kept-revoked-token.md` had caused it.

**Symptom.** With a bad token file, a node's page said "Checkouts work" while 70% of the checkouts timed out.

**Cause.** Each reload built a new collector. With a retry every second it never had two reports of a node, and so no rates.

**Fix.** The new collector shares the reports of the previous one. Keeping the old collector was rejected, since a reload may change the trusted certificates.

**Test.** `TestOverviewKeepsItsRatesAcrossReloads`.

**Cost.** None.
