# `import --update` stopped at a failover

**Found by** an independent tester of patches (a model). The fix in `patch-confirmed-by-equal-values.md` had caused it.

**Symptom.** Three of four kills of the inventory leader ended an update of 20,000 prices with exit status 1.

**Cause.** A patch applied and lost its response, so its resend got 412. The Go client rightly calls that an unknown outcome, at which the import ended.

**Fix.** The import then reads the row, and continues if it has the file's values. Repeating the patch instead could overwrite a later change.

**Test.** `TestUpdateWithUnknownOutcomeIsSettledByItsRow`.

**Cost.** One read per unknown outcome.
