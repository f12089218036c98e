# A feed cursor in constant use got 410 at the end of the retention (N112)

**Found by** an independent tester (a model), with a consumer that was behind by more than it read within `retired_group_retention`.

**Cause.** The deletion depended only on the time since the resize, and a position in a deleted group has no equivalent in its successors.

**Fix.** A replica that serves a retired feed tells its Agent, which moves `retired_at` of all retired groups to the present, at most 16 times per retention. `Merge` already took the later value,
so no message is new. The leader also counts its own ticks, so a clock that was far ahead cannot keep the groups for good.

Translating the position was rejected: a cursor names no event, and a successor would have to search all that it has imported. Moving `retired_at` into the future saves renewals, but then a lowered retention does not apply.

**What the first fix missed.** A second tester (a model) found that with a retention of 10 or 30 s, a lagging consumer blocked replacements, resizes and, after a change of the metadata leader, settings.
Each renewal changes the stamp, they came every one or two ticks, and the controller acts only on reports with the current stamp, which take up to five ticks.

Renewals are now at least 8 s apart in the whole cluster. Each node counts ticks from the last renewal that it has seen, whoever made it, so different clocks do not add any.
A renewal lasts at least 12 s, so that a shorter retention does not end between two. A stamp without `retired_at` was rejected: the previous release computes the same stamp, and only a different stamp spreads a renewal.
Adding 12 s to every renewal failed the first test below, because the deletion came too late.

**Tests.** `TestRetentionLastsWhileRetiredFeedIsRead` and `TestRetiredFeedReadsBlockNoReplacement`.

**Cost.** With a retention under 12 s, groups whose feed was read stay for up to 21 s after the last read. A lagging consumer keeps the retired groups' disk space and nodes. `retired_group_retention=0s` overrides that.

**What the second fix broke.** A reviewer (a model) restarted a member that had missed a renewal. It counted the interval from its restart, so a cursor in use got 410.
A node now also renews once `retired_at` is an interval old by its own clock. The ticks remain for a `retired_at` from a clock that is ahead.
A node whose clock is ahead can renew once right after another, and its `retired_at` then keeps the others waiting. The test is `TestRenewalIntervalIncludesAgeOfAdoptedRenewal`.
