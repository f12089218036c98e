# A card cart with a contended authorization stored a false purchase-limit decline

**Found by** an independent tester of the core (a model), as a path around [an earlier fix](limit-decline-after-limit-cleared.md).

**Symptom.** A customer had a valid cart in progress, and two card carts with one authorization. A `PATCH` cleared the limit before any of them had committed.
The last cart stored `purchase_limit_exceeded`, in 8 of 8 trials.

**Cause.** The check that the count held at the vote ran only once per attempt, and took `isDecided` as the sign that it had. The search for a contended authorization sets that earlier.

**Fix.** The attempt has its own flag. The transaction is then retried like any other, unless a cancellation has arrived during the search. All 8 carts committed.

**First version.** It [delayed the declines of carts with one authorization](limit-declines-waited-for-authorization.md).

**Test.** `TestLimitClearedBeforeCommitDeclinesNoCartWithContendedAuthorization` (sim).

**Cost.** One more attempt, and one more search, for such a cart.
