# The checkout example failed its retry after a price change

**Found by** an independent reader who compared the documents with each other (a model).

**Symptom.** A second run with the same cart exited with 422 `idempotency_key_reused`, although the example promises the same order.

**Cause.** Each run reads the current price, so the second one was another request.

**Fix.** After a 422 the example repeats the request at the order's price. Printing whichever order has the key was rejected: it would hide a cart ID
that was reused for another SKU or authorization.

**Test.** `TestExamplesBuyAndCapture` changes the price between two runs.

**Cost.** Three more requests in that case.
