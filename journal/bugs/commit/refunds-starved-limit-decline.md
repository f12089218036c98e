# A customer's refunds of another SKU starved a purchase-limit decline

**Found by** an independent tester of [the decline's retry](limit-decline-after-limit-cleared.md) (a model), which had caused it.

**Symptom.** With 50 ms between zones, 64 clients bought and refunded one SKU for a customer. That customer's over-limit cart of another SKU got 503, in 9 of 9 tries.

**Cause.** Any refund of the customer invalidated the retry's earlier count.

**Fix.** Only a refund of that SKU does. The tester's carts are now declined in 0.33 to 0.41 s.

**Test.** `TestRefundsOfOtherSKUStarveNoLimitDecline` (sim).

**Cost.** 16 KiB per order leader.

**Replaced** by [a running count](refunds-of-limited-sku-starved-decline.md), because refunds of the limited SKU itself still starved the decline.
