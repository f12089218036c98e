# A tick ended a campaign that had just started

Found by `TestUniformlySlowGroupElectsLastingLeader`, after other changes had moved its timing: the term rose five times.

**Cause.** A candidate's timeout is set with the next Ready. A tick in the same iteration saw the old one, and started another campaign.

**Fix.** A tick skips a candidate whose timeout is not set yet.

**Test.** `TestTickDoesNotEndCampaignThatStartedWithIt`.

**Cost.** None beyond the [measured total](../../experiments/performance/cost-of-fixes.md).

**The test was wrong with seed 6.** It forges `MsgTimeoutNow`, so the leader does not stop appending as in a real transfer. The blocked candidate lacked one entry, and rightly lost.
The test now holds the appends. It passes 100 seeds, and fails with the first if the fix is removed.
