# HAProxy and the TypeScript client refused valid API certificates

**Found by** an independent tester of the clients (a model). The commands worked in each case.

| Symptom | Cause | Fix |
|---|---|---|
| With `api.pem` and hosts that end with a dot, the proxy answered only 503. | `verifyhost` had the dot, which no certificate has. | `selectAPICertificateName` removes it. |
| The TypeScript client completed no handshake with such a host. | Node.js sent the dot in SNI, which `crypto/tls` refuses. | The client sets `servername`. |
| With an `api.pem` that `ca.key` had signed, the proxy answered only 503. | Without `api-ca.pem` the file named the system's roots. | It names `ca.pem` if that verifies the chain. |

**Tests.** `TestAPITrustNamesSigningAuthorityAndHostWithoutFinalDot`, and "a host name's final dot is not sent in SNI". The three cases in `e2e/cases/clients` pass.

**Limit.** With such an `api.pem`, the proxy accepts every certificate of `ca.key` for that host, a retired node's included, as it did with `ca.pem` copied to `api-ca.pem`.
