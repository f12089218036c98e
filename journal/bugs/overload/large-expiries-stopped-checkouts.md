# A burst of large holds' expiries stopped all checkouts (N142)

**Found by** an independent tester (a model). When 60,000 holds of 100 lines expired in one second, 64% of unrelated checkouts failed for 40 s, and the leader passed 6 GB.

**Cause.** The window and the rate counted holds, and the window dropped an expiry after 250 ms. Once inventory was slower, each group started 4,096 more every 250 ms. A page of the scan also had up to 14 MB, in a buffer whose earlier sizes stayed alive.

**Fix.** An expiry takes a ticket of its [work](../../decisions/overload/hidden-work.md), which it keeps by the same rules as a request. The rate counts the same work, and a page ends at 1 MiB.

**Wrong guess** in the finding: that the repeated scan adds a waiter for each running expiry. Internal callers are equal, so it only extends the deadline.
The first version of the test passed without the fix, because 8,000 holds within a second are just the lowest rate of four groups. Its holds are now already late.

**Test.** `TestBurstOfLargeExpiriesDoesNotDelayCheckouts` (loadsim).

**Cost.** Large holds expire late sooner: those 60,000 took about 21 s on six shared cores.
