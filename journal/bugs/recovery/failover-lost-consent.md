# A failover just after `trust-disk` lost the consent

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** `TestRandomDiskHistories`, seed 20005551.

**Symptom.** `trust-disk` ended an order group's `rolled_back` problem, and the group was confirmed. 90 ms later its leadership moved.
The new leader reported the same mismatch, and answered 503 until a second `trust-disk`. No answer was wrong.

**Cause.** The consent was only in one leader's memory, but it ended the problem and confirmed the group before the stream had corrected the participant's tally.

**Fix.** The coordinator logs an accepted mismatch, and waits until that is applied unless the participant holds the consent. The record ends when the participant has answered the stream's first items.
It covers only the same losses or fewer, and nothing once either side has recovered again.

**Rejected.** Taking the losses that are recorded for `audit` as consent. They never expire, and are logged only after the confirmation.
Always waiting for the record: an order group that cannot commit then kept the payment group unconfirmed (`TestLossOfRestoredWritesIsRecordedAfterOrderGroupFailure`).

**Tests.** `TestConsentSurvivesFailover` fails without the fix. `TestLoggedConsentExcludesLaterRollback` checks the record's limits.
`TestFailoverBeforeConsentCommitsKeepsRefusal` covers the limit below, and two more tests in `consent_test.go` an inventory group with order groups on two replica sets.

**Cost.** `trust-disk` takes one more probe, about 50 ms. Order groups have a new log command, and an optional end of their checkpoint metadata.

**Limit.** If a leader fails before the record is committed, or the participant's before it is confirmed, the problem stays reported and `trust-disk` must be repeated.
