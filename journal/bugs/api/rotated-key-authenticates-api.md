# A rotated node key still authenticated the API

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** commands and status pages sent the admin token to a server with a node's previous key.
- **Cause:** `LoadAPIClientTLS` ignored the certificate's generation.
- **Fix:** it refuses a node certificate of an earlier generation than that in `cluster.toml`.
- **Test:** `TestAPIClientRefusesCertificateOfEarlierGeneration`. The tester's script was not rerun.
- **HAProxy** can compare only a name. A replacement's certificate therefore has a DNS name for its generation, and those of the last 31, so that
  an older file keeps working. The file requires the current one. A revocation list is impossible: existing authorities may not sign one. Test: `TestOnlyRetiredNodeKeysAreRefused`.
- **The Go client** refuses a node's key once it has verified a later one of that node. Test: `TestRetiredKeyIsRefusedAfterItsSuccessor`.
- **Your own API certificate** is refused after a rotation if `ca.key` has signed it with the node's name and `clientAuth`. Peers would have accepted it as that node, and
  its lifetime does not tell it from a node certificate that was renewed by hand, so that stays.
- **Limits:** a client that has only `ca.pem`, and has not seen the new key, still accepts the old one. No fix exists for it: whoever has the node's address
  can replay the time before the rotation, when it had to accept that key. Asking other nodes first fails with one endpoint, and blocks in an outage.
  Short-lived certificates or revocation proofs would need `ca.key` online. A key that an
  earlier release rotated has no such name until its next rotation.

**Cost.** The HAProxy file must be written again after a rotation. Undoing a rotation requires a restart of the Go clients.
