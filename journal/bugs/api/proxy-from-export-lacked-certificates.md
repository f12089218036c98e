# A proxy file from a node's export refused the nodes with their own `api.pem`

- **Found by** an independent tester of the clients (a model).
- **Symptom:** `haproxy` succeeded on an export, and the proxy answered only 503.
- **Cause:** the export lacked the other nodes' certificates, so the file required their `node.pem`.
- **Fix:** an export has them in `api-certificates`. In `nodes/NAME`, the previous release would take them for another node's key, and refuse to update the export.
- **Test:** `TestExportHasAPITrustOfOtherNodes`.

The same tester installed a first `api.pem` on all nodes at once, as the guide said. Until the proxy's reload, each new connection failed, since a server line has one authority and one name. The guide now goes zone by zone.
