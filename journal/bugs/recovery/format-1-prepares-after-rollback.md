# Declined checkouts of the first release held their accounts

Found by an independent tester of upgrades (a model), after a return to the upgrade's copies and `trust-disk`.

**Cause.** The item that aborts those prepares was sent only while the coordinator's tally was 0, and the participant had lost it.

**Fix.** It is also sent if the participant's tally is 0. It precedes every counted commit, so no other participant can lack it.

**Test.** `TestParticipantWithoutCountedCommitIsToldToAbortFormat1Prepares`.

**Cost.** One more item in the stream of a participant without a counted commit.
