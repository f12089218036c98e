# A sell-out collapsed a gateway with a slow link

**Found by** an independent tester of the commit protocol (a model). [Confirmations](decline-after-disconnect.md) had caused it.

**Symptom.** With a delay of 400 ms and half of the carts sold out, 28,000 of 30,000 checkouts had no answer after 10 s of retries.

**Cause.** The confirmation doubled a decline's latency, past the client's first timeout. The gateway took these timeouts for congestion and lowered its limit, which only answers within 150 ms raise.

**Fix.** A wait query arrives when the answer otherwise would, so it counts as one for that limit: the timeout of a confirmed call, or of an earlier call of its flow, lowers nothing.

**Failed attempt.** Exempting only the confirmed call left 17,000 unanswered. The commits behind a customer's decline time out too.

**Test.** `TestTimeoutsAfterConfirmationsShedNothing` (gateway).

**Not covered.** A gateway whose round trip alone exceeds the client's timeout [still lowers its limit](../overload/long-round-trip-sheds-checkouts.md), as it did before confirmations.

**Cost.** None by itself. Declines at that gateway still take two round trips and a retry (950 ms), and their customers' commits wait for them at any gateway.
