# An authorization that the guide said to void could pay for a later cart (N169, U21)

**Found by** reading, and shown by an independent tester (a model).

**Symptom.** A card checkout got `out_of_stock`, so the storefront voided its authorization. A cart with another key and the same authorization committed, and could not be captured.

**Cause.** A decline leaves the authorization unused, as the API reference promises. The guide's table decided by the decline's code, which describes only the past. `examples/checkout` followed it with an authorization from its command line, which any cart could send.
The guide's key for the processor also omitted the customer, although a checkout key is unique only within one. Two customers' `cart-1/1` would have shared an authorization.

**Fix.** The procedure voids only an authorization that was made for one customer and key, after that key's decline, which is final. It needs no search of the customer's orders. One that other keys can send is never voided.
`examples/checkout -card` authorizes that way, and `-authorization` no longer voids. The TypeScript example already derived its key from the hold's ID.

| Rejected option, not built | Objection |
|---|---|
| A decline uses the authorization up | Breaks storefronts that follow the reference, and send a corrected cart with the same authorization. |
| A request that retires an authorization before it is voided | A new feature, and it helps only storefronts that send it. |

**Cost.** A shared authorization stays on the card until it lapses.

**Limit.** A restore forgets the keys after its point, and so a decline. A retry then commits with the voided authorization, as a tester (a model) saw 36 times. The guide says to refund an order whose capture fails.

**Also.** The reference ordered a hold's declines before `authorization_used` (C8). The code reports that first, and the reference now says so.

**Tests.** `TestExampleVoidsNoAuthorizationThatPaysForConcurrentCart`; "concurrent carts void no authorization that pays for an order" (TypeScript); `TestDeclinedAuthorizationPaysForLaterCart` and `TestUsedAuthorizationPrecedesDeclinesOfHold` (sim).
