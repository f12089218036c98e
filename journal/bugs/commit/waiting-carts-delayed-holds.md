# A customer's waiting carts delayed the checkouts and expiries of its holds

**Found by** an independent tester of the core (a model).

**Symptom.** Two carts of a customer waited for a unit in doubt. Half of that customer's hold checkouts, sent 0.5 s before `expires_at`, got the stored decline `hold_not_active`, and holds expired up to 1.4 s late.

**Cause.** The carts yielded to each other until they got exclusive attempts. Each of those waited 1 s in the queue, and blocked all other writes of the customer.

**Fix.** The checkout, release or expiry of a hold is not blocked by an exclusive attempt, which then yields as any queued cart does. That cannot starve the cart for long: a customer has at most 100 holds, and new ones are still blocked.

**Rejected.** Judging a hold's checkout by its arrival: the expiry would still be late.

**Test.** `TestCustomersWaitingCartsDoNotDelayItsHolds` (sim).

**Cost.** The waiting cart loses its position in the queue. The customer's other writes still wait for up to 1 s.
