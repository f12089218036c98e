# An abandoned checkout kept its hold locked for 2 s (N108)

**Found by** an independent tester of client histories (a model).

**Symptom.** The client of a hold's checkout timed out during a partition. After the heal, a timely checkout of that hold with a new key got the
stored decline `hold_not_active`, and the hold expired 1.2 to 1.6 s late.

**Cause.** A transaction past its deadline starts no attempt, but stays for 2 s in case another copy arrives, which preserves its retry state.
It kept the lock of its hold or order throughout. It kept its key too, so an edited cart under that key waited as long.

**Fix.** A transaction without an attempt ends at its deadline if it has such a lock, or if a different request waits for its key. An attempt still keeps the lock until
its decision. A transaction past its deadline that waits for a lock keeps its position, but is passed over until its next copy.

**Rejected.** Ending every transaction at its deadline: the gateway's next copy can be later than that, and a contended cart would lose the retry state on which its progress depends.

**Tests.** `TestAbandonedCheckoutDoesNotLockItsHold`, `TestAbandonedReleaseDoesNotLockItsHoldDuringOutage`, `TestAbandonedCheckoutDoesNotLockItsKey` (sim).

**Cost.** During an outage, a waiting refund, release or hold checkout can be refused and resent by its gateway once a second. An abandoned request can still commit for
1 s after its last copy, since a disconnect sends no message.
