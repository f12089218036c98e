# The runbook allowed an edit that made clients refuse a node

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With API TLS and the default certificate, an edited host in `api_address` made every client refuse that node, and `status` failed.

**Cause.** The runbook allowed any edit of an address, but only `init` and `replace-node` write the hosts into a node's certificate.

**Fix.** The runbook now gives `replace-node` for that change. The program is unchanged: clients are right to refuse the certificate.

**Test.** None was added. The tester's control ran that procedure on real processes, with the existing disk.

**Cost.** That change also rotates the node's key.
