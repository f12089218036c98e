# No test detected the removal of the guards of `mergeConfirmation`

**Cause.** In `TestConfirmationOfLaterTermDoesNotCoverOldDisks` the member that has heard of a later confirmation reboots, and its own
recovery lowers that confirmation again. The guard matters for a lagging member that stays verified. The first test of that case passed
without the guard too, until it kept that member from being elected.

**Tests.** `TestLaggingMemberCarriesNoConfirmationToOldDisks` gets a stale read without the guard on the confirmed term.
`TestMergeConfirmationTakesOnlyReachedTerms` covers each condition. No guard was deleted.
