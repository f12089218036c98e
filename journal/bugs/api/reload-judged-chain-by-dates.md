# A reload judged `api.pem` only by its dates

- **Found by** an independent tester of the clients (a model).
- **Symptom:** a renewal without its intermediate, or without the node's host, passed `reload` on all ten nodes, and then no client could connect. A chain with an expired cross-signed root, which clients skip, was refused.
- **Cause:** nothing verified the chain, and every certificate in the file counted for its validity.
- **Fix:** the node verifies it as a command does, for its API host. It keeps a chain that verifies rather than take one that does not, and only the verified path's dates count.
- **Rejected:** refusing every chain that does not verify, at the node or in `export-node`. A node may lack the root that its clients have, and a replacement must start even if its API certificate is wrong.
- **Test:** `TestReloadJudgesChainAsClientsDo`.
- **Cost:** a certificate from a new private authority needs its root in `api-ca.pem` before the reload. Commands needed that already.
