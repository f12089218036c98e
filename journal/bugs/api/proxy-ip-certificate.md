# HAProxy refused an operator's certificate for IP addresses

**Found by** an independent tester of the clients (a model): every request got 503, while the health checks passed.

**Cause.** `verifyhost` had the node's IP address, which HAProxy compares only with DNS names and the common name.

**Fix.** It has such a name from `api.pem`. Without one the command fails, since no check at all would accept any certificate of that authority.

**Test.** `TestOperatorsCertificateServesIPAddresses`.

**Cost.** `haproxy` fails for a certificate without a DNS name or a common name.
