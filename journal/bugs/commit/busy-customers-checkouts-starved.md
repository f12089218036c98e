# Checkouts of a few busy customers starve on scarce funds and stock

**Found by** an independent tester of the core (a model), as a regression of the [inventory queues](bundle-livelock.md). **Mostly fixed.**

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

**Second fix.** Nearly all these carts end by another cart's vote that shows a shortage, so their turn at the account matters little. Two mistakes kept such votes from them.
A cart was listed only at the row of its last contention, which alternated between its account and its SKUs; it is now listed at all of them. And credits waited 150 ms for such carts, which is less than one generation on a slow link or a loaded machine;
behind a debit that is contended repeatedly, they now wait 20 vote latencies, up to 1.5 s.

Writes without an outcome in the simulator, with 600 workers and links of 20 ms, three to six seeds:

| Option | Without an outcome |
|---|---|
| Before | 82 to 140 |
| No exclusive attempts | 284 to 412 |
| An exclusive attempt from the first retry | 57 to 163 |
| Credits wait 10 vote latencies; 20; 40 | 0 to 40; 0 to 11; 0 to 2 |
| A cart is listed at its last two rows | 14 to 70 |
| **All rows, and 20 latencies** (12 seeds) | 0, and once 1 |

The longer wait made a quarter of the expiries late at 40 ms, so the end of a hold keeps 150 ms. Behind carts that stay in a queue, it only tripled the refunds without an outcome at 200 ms, hence the condition of repeated contention.

**Cost.** Where a vote takes over 7.5 ms, a deposit, restock or refund of such a row waits longer. Beyond 150 ms it no longer counts against admission.

**Open.** Nothing proves progress at an account. The table includes the read points. Since [their revert](read-point-declined-falsely.md), 1 of 12 seeds leaves 1 write without an outcome at 300 workers, 1 leaves 2 at 600, and 4 leave up to 3 at 1,500.
Letting a queued cart wait although its customer has a later attempt is still untried. It needs another proof against deadlock, and against the [purchase limit's race](purchase-limit-patch-race.md).

**Tests.** `TestCheckoutsOfBusyCustomersGetOutcomes` and `TestCheckoutsOfBusyCustomersStarveAsExpected` (sim), and `TestShortageDeclinesCartThatWasLastContendedElsewhere`.
