# `audit` named no lost deposit after a return to the upgrade's copies

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The payment nodes returned to copies that the second release had written. After `trust-disk`, `audit` had the counts, but no `lost_write`.

**Cause.** That release's checkpoint lacks the participant's last attempt, so the range of lost attempts was left empty.

**Fix.** The checkpoint has the stream's term, and the participant has had no attempt of a later one. The range starts there, unless the log has a later prepare.
Counting back from the difference of the tallies was rejected: they include creations of accounts, whose records name no participant.

**Test.** `TestMetadataOfVersion2BoundsLastAttemptByItsTerm`.

**Cost.** None. If such a copy was taken while the cluster ran, and its log has no prepare, the writes in the rest of that term are still only counted.
