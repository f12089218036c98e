# Another decline hid `authorization_used`

**Found by** an independent tester of clients (a model).

**Symptom.** A cart that repeated a used authorization got `out_of_stock`. The documented procedure then voided an authorization that paid for an order.

**Cause.** The first No vote decided, and a sold-out hint did not ask the payment group at all.

**Fix.** A card checkout always prepares its payment first, and an inventory decline waits for that vote. A decline without a verdict on the
authorization (a cancellation, or a contended vote) waits for the customer's earlier attempts and searches the customer's orders, so a
cancellation still needs only the order group. A cancellation that arrives without its checkout names no authorization, so no answer can cover it:
after `cancelled`, the procedure and the example list the customer's orders.

**Not covered.** A decline leaves an authorization unused, as promised. A cart that commits after the decline can still use it.

**Tests.** `TestUsedAuthorizationPrecedesOtherDeclines`, `TestCancelReportsUsedAuthorizationWithoutPaymentGroup` (sim); the examples' e2e test.

**Cost.** A sold-out card checkout adds a prepare to the payment log. The search reads all orders of one customer.
