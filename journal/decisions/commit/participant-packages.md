# The participant is an escrow with the rules of each kind of row

**Problem.** One type had the streams, the reservations, the rules of SKUs and those of accounts, told apart by 15 tests of `isPayment`.
Some were rules of a row, and others followed from a property that they did not name. Timed sales would have added more.

| Package | Owns |
|---|---|
| `participant/escrow` | `Book`: reservations, bounds, votes and waiting reads. It has no store. |
| `participant/inventory` | A SKU's price, sale status, purchase limit and stored form |
| `participant/payment` | Accounts, charges and card authorizations |
| `participant` | Streams, pending prepares, queues, reads, the catalog and backups |

The tests of `isPayment` that were not rules became two `Traits`. `IsShared` says that several coordinators change a row, which calls for queues,
logged refusals and late votes. `HasCatalog` says that log commands, and not commits, create rows. A reservation's `hold` is now a `ReservedChange`, which leaves the word to cart holds.

## Cost

The traces of 500 random seeds are identical before and after. The counts are measured as in [the coordinator's entry](coordinator-packages.md).

| Version | Instructions | Per checkout, over all replicas |
|---|--:|--:|
| Before | 10,470.7 M | |
| `Rules` as an interface | 10,521.8 M | +511 |
| And a SKU's fields encoded without a loop | 10,403.9 M | -667 |

The first draft cost +2,626. A follower passed a local variable to `Rules.RecordCommit`, and through an interface it escaped: an allocation
for each commit on each follower, with the same traces and no failing test. Only the instruction count showed it.

A type parameter would not remove the indirect calls, because Go compiles one body for all pointer types. It was not built.
