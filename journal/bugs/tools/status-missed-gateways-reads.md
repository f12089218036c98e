# `status` passed while a gateway could read no account

**Found by** a model during the tests of [the previous fix](status-missed-cut-off-gateway.md). The gateway was cut from all payment nodes, and its account reads got 503.

**Cause.** Its probes go to the order groups, which still reached the payment groups. Reads go there directly.

**Fix.** `status` also lists one row of each inventory and payment group through each gateway. Only a timeout or 503 fails that, so a gateway that sheds lists passes.

**Rejected.** Adding these reads to `/readyz` would take gateways whose checkouts commit out of a load balancer.

**Test.** `TestStatusFailsWhileGatewayIsCutFromPaymentNodes`. **Cost.** One request per gateway and such group.
