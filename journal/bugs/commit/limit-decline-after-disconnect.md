# A purchase limit was reached after the declined cart's client had disconnected

**Found by** an independent tester of the commit protocol (a model), in a review of [confirmations](decline-after-disconnect.md).

**Symptom.** A customer's first cart was delayed, and the client of a second disconnected. The first then committed, and the second stored `purchase_limit_exceeded`, which its retry replayed after a refund.

**Cause.** The second cart's confirmation followed its votes, but preceded the commit that caused the decline.

**Fix.** A confirmation of that decline counts only if it was sent after the last commit among the cart's predecessors was proposed. Otherwise the leader queries again, for the customer's later carts too, and ignores the earlier replies.
That [was not enough](limit-decline-before-commit.md), and [a retry](limit-decline-after-limit-cleared.md) has replaced it.

**Test.** `TestCommitAfterDisconnectStoresNoLimitDecline` (sim).

**Cost.** One more round trip to the gateway for each commit that such declines follow in a customer's concurrent carts.
