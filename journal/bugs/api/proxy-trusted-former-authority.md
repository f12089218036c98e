# HAProxy answered only 503 after `api.pem` had moved to a public authority

- **Found by** an independent tester of the clients (a model). 67b5aa4f has it too.
- **Symptom:** with the former `api-ca.pem` left in the directory, `status` and `haproxy` succeeded, and the proxy refused every node.
- **Cause:** the file named `api-ca.pem` whenever that existed, while the commands trust it beside the system's roots.
- **Fix:** it names the system's roots if `api-ca.pem` is not the root of the node's chain.
- **Rejected:** failing unless some root verifies the chain. The proxy's machine can have other system roots than the command's.
- **Test:** `TestAPITrustIgnoresRootOfFormerCertificate`.
