# An authorization that the guide says to void can pay for a later cart (N169, U21)

**Found by** reading, and shown by an independent tester (a model). **Open.**

**Symptom.** A card checkout gets `out_of_stock`, so the storefront voids its authorization. A cart with another key and the same authorization commits, and cannot be captured.

**Cause.** A decline leaves the authorization unused, as the API reference promises.

**Options,** compared by reasoning. None was built.

| Option | Objection |
|---|---|
| A decline uses the authorization up | Breaks storefronts that follow the reference, and send a corrected cart with the same authorization. `authorization_used` would no longer mean "keep it". |
| A request that retires an authorization before it is voided | A new feature, and it helps only storefronts that send it. |

The guide's procedure derives the authorization from the checkout's key, so it never uses one for two keys.

**Also.** The reference ordered a hold's declines before `authorization_used` (C8). The code reports that first, as the procedure needs, and the reference now says so.

**Tests.** `TestDeclinedAuthorizationPaysForLaterCartAsExpected`, `TestUsedAuthorizationPrecedesDeclinesOfHold` (sim).
