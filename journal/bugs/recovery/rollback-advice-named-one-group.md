# The advice of `rolled_back` named a call that did not end it

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester of the commit protocol's fixes (a model).

**Symptom.** After an order group's rollback, an intact inventory group's problem said to run `trust-disk` for that inventory group. 72 calls succeeded without ending it.

**Cause.** That consent covers only the mismatches which the inventory group reports. The order group opens no stream while another of its mismatches is not accepted. The runbook says to continue
until no group reports the problem, but the advice named one call.

**Fix.** The advice also names each other group that still reports `rolled_back`. The consent is unchanged, since a wider one would accept losses that the operator has not seen.

**Test.** `TestRollbackAdviceNamesOtherReportingGroups` (sim).

**Cost.** None.
