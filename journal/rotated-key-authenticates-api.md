# A rotated node key still authenticated the API

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** commands and status pages sent the admin token to a server with a node's previous key.
- **Cause:** `LoadAPIClientTLS` ignored the certificate's generation.
- **Fix:** it refuses a node certificate of an earlier generation than that in `cluster.toml`.
- **Test:** `TestAPIClientRefusesCertificateOfEarlierGeneration`. The tester's script was not rerun.
- **Cost and limits:** HAProxy and storefronts that have only `ca.pem` still accept the old certificate.
