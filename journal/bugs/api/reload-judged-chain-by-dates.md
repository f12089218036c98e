# A reload judged `api.pem` only by its dates

- **Found by** an independent tester of the clients (a model).
- **Symptom:** a renewal without its intermediate, or without the node's host, passed `reload` on all ten nodes, and then no client could connect. A chain with an expired cross-signed root, which clients skip, was refused.
- **Cause:** nothing verified the chain, and every certificate in the file counted for its validity.
- **Fix:** the node verifies it as a command does, for its API host. It refuses a chain that fails and lacks the current one's host name or intermediates, and only the verified path's dates count.
- **Rejected:** refusing every chain that does not verify, at the node or in `export-node`. A node may lack the root that its clients have, and a replacement must start even if its API certificate is wrong.
- **First attempt:** it refused any chain that failed while the current one passed. The tester showed that this refuses a root which joined the system's after the node's start, since Go loads those once.
- **Second attempt:** it accepted a leaf beside another leaf's intermediate, as the next tester (a model) showed. That is now refused too, and so is a wrong upper intermediate, which a third tester (a model) tried. A missing upper one looks like a root that the node lacks.
  In exchange, a node that lacks the root refuses a valid chain with an unused certificate, and keeps the current one.
- **Left:** a first `api.pem` that consists of a leaf alone is accepted, since its root may be one that the node lacks. `status` then fails for each such node, so the guide checks after the first zone.
- **Test:** `TestReloadJudgesChainAsClientsDo`.

## Open: a first leaf without its intermediate

- **Cause:** `loadCertificate` refuses an unverified chain only if it replaces one. A leaf whose intermediate is missing fails verification just as one that an unknown root has signed directly.
- **Attempt:** a reload that enables TLS refuses a single certificate that fails verification. That refused this leaf, but also the certificates of two other tests, which lack the node's API host.
- **Not adopted:** it also refuses a valid leaf of a root that only the clients have, as the first attempt did, and there was no time for an independent test.
- **Test:** `TestReloadAcceptsFirstLeafWithoutIntermediateAsExpected`.
