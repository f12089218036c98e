# The card procedure voided a used authorization after a 422

**Found by** an independent tester of the clients (a model).

**Symptom.** A second cart with a used authorization was declined, edited and sent again. The row `IdempotencyKeyReused` of `docs/client.md` then said to void the
authorization that paid for the first cart.

**Cause.** That row looked only at the key's own order.

**Fix.** It has the rule of `Cancelled`: void only if no order of the customer has the authorization. No code implements this row; `TestExamplesBuyAndCapture` covers the rule.

**Cost.** A list of the customer's orders in that case.
