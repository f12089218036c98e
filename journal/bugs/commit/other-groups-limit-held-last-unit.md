# Carts over a limit in one inventory group held another group's last unit

**Found by** an independent tester of the core (a model).

**Symptom.** At 600 such carts per second, 98% got 503, and the unit did not sell.

**Cause.** A queued cart was [checked](over-limit-carts-held-last-unit.md) only against the limits in its Queued vote, so each cart took the unit before its decline.

**Fix.** It is checked against the limits of all its votes, in whichever order they arrive. A cart that yields during the count retries after it, and asks all groups again.

**Test.** `TestCartsOverLimitOfOtherGroupDoNotHoldLastUnit` (sim).

**Cost.** Such a cart can need up to three more attempts before it takes the participants' order.
