# An HAProxy that started during a DNS outage answered 503 for ever (N151)

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The proxy was reloaded during 2 s of SERVFAIL. It replaced the working process, and answered every checkout with 503 until the next reload.

**Cause.** `init-addr libc,none` lets HAProxy start without a server's address, and nothing resolved the name again.

**Fix.** `checkoutdb haproxy` resolves the names, and writes each address as the fallback. A name that does not resolve then keeps `none`. If no name resolves, as on a machine outside
the cluster's network, there is no fallback: HAProxy refuses to start without every address, so a reload leaves the old process running.

| Rejected on paper | Reason |
|---|---|
| A `resolvers` section | HAProxy's resolver ignores `/etc/hosts` and search domains, so it would take such nodes out of service after its hold time. |
| Never `none` | One failed node whose name has gone would keep every proxy from starting. |

**Cost.** The command waits up to 8 s for DNS. A fallback is stale once a node has moved and the file was not written again; TLS then still verifies the node.

**Tests.** `TestProxyThatStartsDuringDNSOutageServes`, `TestProxyWithoutAnyAddressDoesNotStart`.

**What the first fix missed.** It counted only resolved names as addresses, so nine IP addresses and one dead name kept HAProxy from starting. An independent tester (a model) found it. Test: `TestProxyStartsWithIPAddressesAndOneUnresolvableName`.
