# One long wait gave other customers' batch items 503

**Found by** an independent tester of the commit protocol (a model). After one customer's carts had waited over 5 s, bursts of other customers had 14 to 269 503s, although they ended within 3.5 s.

**Cause.** A call that waits 2.5 s starts an outage of its group, in which a batch's items wait only 200 ms. The gateway cannot tell an unavailable row from a slow one.

**Rejected.** Ending the outage at any answer of the group. An order group also answers while one of its payment groups is down, and every batch would then wait 5 s for those items.

**Fix.** An order group's responses say whether its leader reaches all participants. An answered write with that flag ends the outage, also for the items that already wait.

**Cost.** A batch with an item that waits for a row in doubt now waits with it.

**Second fix.** A gateway that got no other answer from the group still shortened the next timeouts. It now probes the group once a second while an item has waited 200 ms without any answered write.
Late answers to probes and reads no longer count as an order group's availability.

**Test.** `TestOneLongWaitShortensLaterBatchesOnlyIfParticipantIsUnreachable`, `TestOneLongWaitShortensLaterBatches`.
