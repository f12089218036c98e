# Refunds of the limited SKU starved a purchase-limit decline

**Found by** an independent tester of [an earlier fix](refunds-starved-limit-decline.md) (a model).

**Symptom.** A customer had 500 units under a limit of 1,000, and 64 clients bought and refunded single units for that customer. With 50 ms between zones, 22 of 27 carts of 900 got 503.

**Cause.** [The decline's retry](limit-decline-after-limit-cleared.md) needs a count that held at its vote. Any refund of the SKU discarded the earlier count, however few units it returned.

**Fix.** The leader keeps that count current with each of the customer's proposed commits. If it exceeded the limit after every one, it did so at the vote. Otherwise the cart is retried,
with a complete count, since a count normally stops at the first order beyond the limit. All 27 carts were then declined, within 0.4 s.

**Rejected.** Subtracting only the refunds: a customer's later checkouts are then missed, so a small excess still starves.

**Not changed.** [A queued cart's check](limit-decline-followed-refund.md) is still dropped after a refund of any SKU. That only costs attempts: beside such refunds, 24 of 24 carts for a last unit were declined within 0.6 s.

**Tests.** `TestRefundsOfLimitedSKUStarveNoLimitDecline` (sim), `TestLimitExcessEndsAtFirstCommitWithinLimit`.

**Cost.** A map lookup per checkout, and one complete count of the customer's orders for such a cart. A cart whose excess really ends during every attempt is still retried until it fits or the excess lasts.
