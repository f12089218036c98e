# `salvage` revived an aborted sale, dropped an acknowledged hold, and reversed refund events (N128, U9, U10)

**Found by** reading and by two independent testers (models), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| The last unit had two orders. | Only a payment group could show that a crashed leader's last checkout was aborted, and its dumps were old. | An inventory group that has resolved the attempt would not have sold the unit twice. If the other orders need its units, such a sale is left out, latest first, and the merge repeats. |
| An acknowledged hold read 404, and its unit was sold. | A hold leaves nothing in the payment group, so that group always seemed to have continued without it. | The hold is kept. If the stock does not cover all holds, those that only a tail has end first. |
| An order's last event said `committed` after one that said `refunded`. | Sums followed the attempts, but a recovered refund came last in the feed. | It takes the position of its order's next refund. Moving the kept refund instead could put it after an order that it had allowed under a purchase limit. |

## Options for the aborted sale

- **The inventory group's commit count** proves an abort only if the successor committed nothing else there. Its later sales hide the difference.
- **A refusal** would leave the operator no source to add, and `--prefer` can only keep the tail.

**What stays undecidable:** an aborted sale whose units nobody needs. No remaining byte differs from a history in which it committed, so it returns with its charge, as `charge_recovered`.
If no inventory dump shows a later leader, an oversale is still reported as `compensation`, since a lost restock explains it as well.

**Tests:** `TestTailWhoseUnitsWereSoldAgainIsLeftOut`, `TestHoldInTailIsKeptUnlessItsUnitsAreNeeded`, `TestRecoveredRefundPrecedesLaterOnesOfItsOrderInFeed`.

**Cost:** one more pass over the sources if a sale is left out. An aborted hold can return, until its expiry.
