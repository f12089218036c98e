# `salvage` revived an aborted sale, dropped an acknowledged hold, and reversed refund events (N128, U9, U10)

**Found by** reading and by two independent testers (models), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| The last unit had two orders. | Only a payment group could show that a crashed leader's last checkout was aborted, and its dumps were old. | An inventory group that has resolved the term proves the abort in two ways: by having too few commits, or by having all other groups' orders, which need the units. |
| An acknowledged hold read 404, and its unit was sold. | A hold leaves nothing in the payment group, so that group always seemed to have continued without it. | The hold is kept. If the stock does not cover all holds, those that only a tail has end first. |
| An order's last event said `committed` after one that said `refunded`. | Sums followed the attempts, but a recovered refund came last in the feed. | It takes the position of its order's next refund. Moving the kept refund instead could put it after an order that it had allowed under a purchase limit. |

## Options for the aborted sale

- **The commit count alone** fails once the successor has committed anything else there.
- **The stock alone** was the first fix, and a second tester (a model) broke it twice. It voided an acknowledged order if the inventory dump was older than a lost restock and the sale that followed. It also kept an aborted sale if a hold had taken the unit.
- **A refusal** would leave the operator no source to add, and `--prefer` can only keep the tail.

**What stays undecidable:** an aborted sale whose units nobody needs. No remaining byte differs from a history in which it committed, so it returns with its charge, as `charge_recovered` (`TestAbortedSaleWithoutProofReturnsAsExpected`).
Without either proof, an oversale is still reported as `compensation` or `hold_released`, since a lost restock or release explains it as well.

**Tests:** `TestInventoryGroupProvesAbortOnlyWithEnoughCommits`, `TestTailWhoseUnitsWereSoldAgainIsLeftOut`, `TestHoldInTailIsKeptUnlessItsUnitsAreNeeded`, `TestRecoveredRefundPrecedesLaterOnesOfItsOrderInFeed`.

**Cost:** one more pass over the sources if a sale is left out. An aborted hold can return, until its expiry.
