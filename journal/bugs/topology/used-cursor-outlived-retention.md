# A feed cursor in constant use got 410 at the end of the retention (N112)

**Found by** an independent tester (a model), with a consumer that was behind by more than it read within `retired_group_retention`.

**Cause.** The deletion depended only on the time since the resize, and a position in a deleted group has no equivalent in its successors.

**Fix.** A replica that serves a retired feed tells its Agent, which moves `retired_at` of all retired groups to the present, at most 16 times per retention. `Merge` already took the later value,
so no message is new. The leader also counts its own ticks, so a clock that was far ahead cannot keep the groups for good.

Translating the position was rejected: a cursor names no event, and a successor would have to search all that it has imported. Moving `retired_at` into the future saves renewals, but then a lowered retention does not apply.

**Test.** `TestRetentionLastsWhileRetiredFeedIsRead`.

**Cost.** A lagging consumer keeps the retired groups' disk space and nodes. `retired_group_retention=0s` overrides that.
