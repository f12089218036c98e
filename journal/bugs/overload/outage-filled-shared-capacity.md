# Requests that waited for a failed set filled capacity that healthy ones share

**Found by** an independent tester, a model, in [the fourth test](../../experiments/testing/fourth-test-core.md). The previous release has all four parts.

| Part | Symptom | Cause | Fix |
|---|---|---|---|
| Batches | With 4,000 batched checkouts/s for the failed set, 133 of 150 availability lookups and healthy batches waited over 1 s. | `IsFlooded` counted the items of groups in an outage. A lookup counted as a batch, because it has the same class and a `finish`. | `IsFlooded` omits those items. Since nothing else then bounded them, a gateway refuses them beyond 4 MiB. Only `route.isBatch` waits, is shed or is probed as a batch. |
| Lists | At 300 lists/s for the failed set, 42 of 150 healthy lists got 429. | Each kept one of the endpoint's 1,024 goroutines and 100 KiB for 5 s. | The sweep ends the lists beyond 64 KiB of work that have waited 200 ms for silent groups. |
| Lookups | A lookup of another account got 503. Beside one repeated lookup of SKUs in doubt, 12 of 30 others got 429. | A lookup by name waited for all rows, and no waiting bulk read left its lane's window. | It waits for its own rows, as a read of one account does. `admitBulkWait` suspends the read. |
| Creations | Four repeated creations of accounts in a payment outage gave 28 of 39 feed pages 429. | `park` kept the admission, since no other write could finish. The bulk lane also has reads. | A creation always releases it. |

## Options that were rejected, all from reasoning

- **Omitting a group's items before 2.5 s.** A starved leader is silent too, and decoding more would worsen its overload.
- **A share of the goroutines per group.** It lowers the limit of a healthy cluster with one group, and memory runs out first for large pages.
- **Keeping the newest lists.** A group farther away than 200 ms could then never end its silence. The oldest of each flow stays instead.
- **`hasOutage` alone for lists.** Reads never mark a group as available, so one row in doubt would have ended the lists of a healthy payment group.
- **Suspending every bulk read that waits.** Under load nearly all do, and the window would no longer pace the work that follows the wait.

## Tests

These fail without the fix: `TestBatchesOfGroupInOutageNeitherFloodNorExhaustSharedCredit`, `TestAvailabilityLookupNeitherWaitsNorIsShedWithBatches`, `TestFewListsWaitForSilentGroup`,
`TestLookupOfAccountsWaitsOnlyForItsOwnRows`, `TestBulkReadsOfRowInDoubtDelayNoOtherLookup` and `TestCreationsInPaymentOutageDelayNoFeedPage`.
`TestListsKeepWaitingAtGroupThatAnswersOtherCalls` and `TestListsOfDistantGroupSucceedAfterOutage` cover the limits of the rule for lists. The tester's four scripts pass on real processes.

## Cost and limits

- No format changes. After 2.5 s of an outage, requests beyond the new bounds are refused instead of waiting for its end.
- In the first 2.5 s, healthy batches can still wait behind 1 MiB of items for the failed group, and over 400 lists/s for it fill their endpoint.
- Bulk reads that began to wait in the first 500 ms keep their lane until its window rotates. While the 4 MiB are full, one that meets any reserved row gets 429.
- From reading: each page of the feed still keeps its reservation while it waits for a failed group. Ending that wait sooner would not help, because its consumer asks again at once.

**A regression of the bound on batches.** An order group that misses one inventory group also has an outage, so the failed group's 4 MiB got 8 to 54% of its batches refused, as an independent tester (a model) found.
The bound now refuses only a group that has its share (`TestOutageBoundRefusesNoItemsOfGroupBelowItsShare`).

## Open: creations beside waiting checkouts

An independent tester (a model) found [two remainders](../../experiments/testing/review-of-outage-isolation-fixes.md#finds) with one cause. In a payment outage with shoppers, repeated creations of accounts gave 17 to 26% of feed pages 429.
After an outage of 8 s, creations of 10,000 accounts got 503 for another 5 to 6 s.

- **Cause:** waiting checkouts keep their admission, so `getExcessLatency` is at its maximum, and each call of a creation pauses the bulk lane before it parks. The lane's queue outgrows its deadlines, which counts as an overload.
  A trace on real processes showed why that outlasts the outage. An overloaded lane admits only some of a request's ten calls, and the gateway's limited credit refuses others. The request gets 503, and each shed call renews both limits for 2 s.
- **Attempt:** no pause while no write has completed recently. The simulator then shed no page and no call, against 10 of 12 and 3 to 7 of 20. On real processes, 74 of 74 pages succeeded at once, and so did every creation after the outage (one run each).
- **Not adopted:** bulk work would also stop yielding to a flood of reads without writes. There was no time for the load simulations or an independent test.
- **Test:** `TestCreationsBesideCheckoutsInPaymentOutageOverloadBulkLaneAsExpected`.

## Open: a flood of lookups at the start of a doubt

Beside 100 lookups/s of 501 accounts, one of them in doubt, the same tester saw about 90% of another account's lookups get 429, in 4 of 6 outages.

- **Cause,** from a trace on real processes: eleven lookups began to wait in the doubt's first 500 ms, so they kept their admission and filled the window of 128 KiB. Only the completion of a later request rotates the window.
  One probe starts per 500 ms, but it is nearly always another lookup of the flood, which is suspended and does not complete. The queue grew to 4 MiB, and its first expiry marked an overload.
  The gateway then limited that group's bulk credit. It fell to 2 KiB, and one waiting lookup of 13 KiB exhausted it.
- **Wrong guess:** that the rate alone triggers it. A first simulation, whose other lookups began with the flood, shed none.
- **Attempt:** `Ticket.Suspend` counts as a completion for the rotation. The simulator then shed none of 40 lookups, against 33 to 39. On real processes none was shed in three outages, against 42 of 50 in one of three.
- **Not adopted:** it changes the rotation of every lane, including that of checkouts. There was no time for the load simulations or an independent test.
- **Test:** `TestLookupFloodOfRowInDoubtShedsOtherLookupsAsExpected`.
