# One client with many customers gets other shoppers 429 (U55, open)

**Found by** a model, from reading, and reproduced in the load simulator. One generator sends 1,000 checkouts/s to nodes that can commit about 24,000/s.

| The other generator's rate | Requests of the first that were shed |
|---|--:|
| 15,000/s for 3 s | 0 |
| 40,000/s for 3 s | 717, and 279 timed out |
| 60,000/s for 2 s | 1,040, about half |

**Cause.** Admission knows a request's priority and customer, but not its client. The limit per customer does not restrain a client that uses many.

**No fix was built,** because every identity that a node has fails, or is a new feature:

| Identity | Objection |
|---|---|
| The token | All storefronts share one. Tokens per client would be a feature. |
| The connection | A flood opens more of them, while all shoppers behind a proxy share a few. |
| The source address | Behind a proxy there is one. Equal shares would also refuse the busiest honest storefront first, and gateways would have to forward the address to the leaders. |

The storefront token can also order for any customer, so its holder is trusted already. HTTP/2 resets were not tried again.

**Test.** `TestFloodingClientShedsOtherShoppersAsExpected`.
