# The runbook said that a restart ends the consent of `trust-disk`

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes.

**Symptom.** Two empty members were trusted while both members with data were down, and then restarted to withdraw that. They elected the lagging member when it returned, and a checkout was lost.

**Cause.** The sentence was wrong. A trusted replica that reaches its floor is verified on disk, at once if that floor is empty.

**Fix.** The runbook says when a restart ends the consent. The behavior stays: the call gave up the members that were down.

**Test.** None, as only the text changed.
