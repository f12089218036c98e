# After a leader's start, carts got a false `not_on_sale` (rest of N102 and N103)

- **Found by** the independent tester of the release's histories (a model), twice: in `historycheck` after a restart of the order database, and with a sale that starts every 5 ms on one busy core.
- **Symptom:** for up to 1 s after the start of an order leader's process, a cart that was sent after `starts_at` stored a decline. One of 20 restarts had 88 of them.
- **Cause:** the first clock readings that a new process gets were sent before their senders knew it, so they have no round trip. The clock presumed that those took no time, as it must before cluster version 2.
  They had waited in queues, so the upper bound of the group's time was too low, and a vote from before the sale counted as current. Three of them also ended the queries until the next second.
- **Fix:** at version 2 such a reading does not count as recent. Writes then wait for a query's round trip, as after an outage.
- **That was incomplete,** as the next tester (a model) showed. Beside one slow clock, two members that could only send kept the upper bound low, and over 2,000 carts in 40 s were misjudged.
  Such members now count as unheard where the two highest clocks agree, so those set the bound (`TestReadingsWithoutRoundTripDoNotLowerUpperBound`).
- **Open: two slow clocks** still misjudged 5 carts in 8 runs, since the second highest clock was then a late reading itself (`TestTwoSlowClocksBesideLateReadingsLowerUpperBoundAsExpected`).
- **Failed attempt (f14547b7, reverted):** a member without a round trip counted as possibly the highest clock. My nine runs passed, but [the next tester's](../../experiments/testing/review-of-upper-bound-fix.md) failed 1 of 9, because the slow members can also answer before the others are heard at all.
  It also made sale carts wait for good: beside one fast clock and two members that can only send, and in the simulator's seed 7098466 beside a member that failed after its first reading (`TestFailedMemberWithoutRoundTripDelaysNoSale`).
  Counting unheard members as highest too would let one fast clock stop sales whenever two members are down. The readings are the same in both cases.
- **Rejected:** ignoring such a reading altogether. A peer's restart could then make a known clock unknown, which no caller expects.
- **Test:** `TestReadingsWithoutRoundTripAreNotRecent`.
- **Cost:** the first writes after such a start can wait one round trip and 20 ms.
