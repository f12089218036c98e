# Checkouts of a few busy customers starve on scarce funds and stock

**Found by** an independent tester of the core (a model), as a regression of the [inventory queues](bundle-livelock.md). **Open.**

**Symptom.** Without a fault, 150 connections sent checkouts, small deposits and small restocks for 3 customers and 4 SKUs that stayed nearly empty.
On a loaded machine, up to 48 balance checkouts in 12 s got 503. No answer was wrong.

**Cause.** A trace showed carts with over 100 attempts, nearly all contended at the account. The carts that got the funds were queued at a SKU and yielded to their
customer's next write. An account has no queue, so nothing gives a cart its turn there: most exclusive attempts of balance carts also found the funds reserved.
Each exclusive attempt also blocks its customer's other writes. The previous release, whose carts could livelock, completed over twice as many writes of this load.

**Partial fix.** [Carts for a sold-out SKU no longer need the funds](declined-carts-took-payment-in-turn.md). The longest wait of the tester's load fell from 1.4 to 0.7 s in one
comparison. With 600 connections, runs of 8 s still had waits of 3.4 to 5 s, and one of five had 4 503s.

**Failed attempts**, each measured in two runs with 600 connections.

| Attempt | Result |
|---|---|
| Start the oldest exclusive attempt first, and send its prepares only when the customer's earlier attempts have released their funds | Waits of 2.5 and 5 s, and one 503. |
| Also give an exclusive attempt to a cart that is contended at the account after 8 retries | Waits of 3.9 and 5 s, and five 503s. |

**Not tried.** Letting a queued cart wait although its customer has a later attempt. That needs another proof against deadlock, and against the [purchase limit's race](purchase-limit-patch-race.md).

**Test.** `TestCheckoutsOfBusyCustomersStarveAsExpected` (sim), with links of 20 ms. With ample funds and stock, all its writes get an outcome.
