# One authorization paid for two orders after an accepted loss

Superseded by [Salvage offline instead of serving after a loss](../../decisions/recovery/salvage.md).

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After the payment disks were rolled back and trusted, a used card authorization got 201 under a new key, although its first order existed.

**Cause.** Only the payment group's index was asked, and it had lost the charge.

**Fix.** An order group with an accepted loss also searches the customer's orders in the lost range, before it decides a card checkout that the payment
group has accepted. The search is at the decision, because a request can arrive before the loss is recorded.

**Tests.** `TestAuthorizationOfLostChargeStaysUsed` and `TestCancellationDuringSearchOfLostChargesIsAnswered` in the simulator.

**Cost.** After such a loss, each card checkout reads the customer index and that customer's lost orders while it holds its reservations.

**Remaining.** Earlier releases recorded no losses, so those that they accepted are not searched (`old_loss_frees_authorization.py`, expected to fail).
They also made the tallies equal, so only a full scan tells such a cluster from others.

**Failed attempt.** Searching the orders of all earlier terms, in every cluster, made that script pass. But after any election, each card checkout read its customer's whole history while it held its reservations.
With 50,000 orders it took about 65 ms instead of 5, and 100 such checkouts blocked a read of their SKU for 4.7 s instead of 4 ms.

**Second failed attempt.** A prototype searched only the orders from before an upgrade, for which it used a restore's term. The script passed. But a restored cluster that never had a loss then refused valid requests.
For a customer with 50,000 restored orders, a card checkout took a median of 145 ms instead of 33 (one run each, on a loaded machine). Of 100 at once, 53 failed instead of none, and a read of their SKU got 503 after 5 s.
