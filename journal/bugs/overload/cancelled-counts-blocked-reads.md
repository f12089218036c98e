# Cancelled purchase-limit counts blocked expiries and the feed (N146)

**Found by** an independent tester (a model). A customer with 200,000 orders cancelled 24 carts of 100 limited lines. The nodes used five cores for another 30 s, holds expired 21 s late, and feed pages got 503.

**Cause.** A cancellation forgot its count but did not stop it. A count read the customer's orders once per line. And sixteen reads of any length held all slots for long reads.

**Fix.** One pass serves all limits of a cart, and checks for its cancellation before each order. A read that has visited about 130,000 rows gives up its slot, and takes turns in two others.

**Rejected.** A queue of counts in the coordinator: a count's sum of proposed commits belongs to the moment at which its read starts, and other long reads would still take the slots.
A count whose client only times out continues, because its result serves the retry. There is at most one per customer.

**Tests.** `TestAllLimitsOfCartShareOneScan`, `TestCancelledCountStopsReading`, `TestLongestReadsLeaveSlotsToShorterOnes`.

**Cost.** A node runs at most two of the longest reads at a time.
