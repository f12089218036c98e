# HAProxy trusted retired keys if `ca.key` had signed `api.pem`

- **Found by** an independent tester of the clients (a model). 67b5aa4f has it too.
- **Symptom:** a server with a rotated node's old key got its round-robin share of the proxied requests, with their tokens.
- **Cause:** the file required `ca.pem` and the API host's name, and every node certificate of any generation has both.
- **Fix:** HAProxy verifies the name `api.checkoutdb.invalid` if the certificate has it. Without that name, `haproxy` fails once any key is retired.
  The tester then showed the same with an `api-ca.pem` that includes `ca.pem`, so the rule applies to any file that has the cluster's authority.
- **Rejected:**
  - Any name of `api.pem` that no node has. A replaced machine's former hosts are not recorded, so that could select exactly the retired key's name.
  - The names of the generations. A shared certificate would need one per node, and a renewal at each rotation.
  - A revocation list. It needs `ca.key` wherever the file is written, and the serial numbers of the retired certificates, which are not kept.
- **Test:** `TestAPITrustAdmitsNoRetiredKeyOfSameAuthority`.
- **Cost:** such a certificate must be issued again, once.
