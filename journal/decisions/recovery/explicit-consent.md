# trust-disk hid a rollback of the other database

Superseded by [no accepted losses](no-accepted-losses.md).

Found by an independent tester of recovery (a model): a spent balance paid again.

**Cause.** A jump in terms counted as consent to any mismatch.

**Fix.** Consent is stored, and each side's loss needs its own or that of a reported mismatch.

Another tester saw the same after a `trust-disk` under the first release, whose jump outlasted the upgrade.

**Tests.** `TestTrustDiskAcceptsNoLossOfAnotherGroup`, `TestJumpInTermsIsNoConsent`.

**Cost.** A loss in both databases needs consent for each.
