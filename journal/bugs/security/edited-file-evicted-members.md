# An edit of one node's cluster.toml evicted other nodes for good (N133)

- **Found by** an independent tester of networks and guards (a model): a `generation` for three members in a gateway's file, and a reload, stopped all checkouts.
- **Cause:** a node announced every generation of its file, and peers saved it. The metadata leader and `add-nodes` registered them too.
- **Fix:** a generation of the file is announced only with a certificate of that name and generation that `ca.pem` verifies. `export-node` writes the other nodes' certificates to `generations.pem`.
  An uncertified generation still selects the addresses, and makes that one node refuse earlier keys, which it reports as `refused_peer`. Undoing the edit ends that.
- **Rejected on paper.** Failing the reload would break exports of 67b5aa4f, which lack the certificates. Ignoring the generation would let a node with such an export accept the replaced machine.
  Certificates under `nodes/` would make the previous binary refuse to update the export, and it refuses a new key in `cluster.toml`.
- **Not covered (U18):** a changed program with a current key can still announce any generation or claim a binding. The fault model excludes a malicious node.
- **Tests:** `TestOnlyCertifiedGenerationsOfClusterFileAreAnnounced`, `TestGenerationNeedsCertificateOfOwnAuthority`, `TestGenerationOfClusterFileIsEnforcedOnlyLocally`.
- **Cost:** one signature check per replaced node at a start or reload. With only exports of 67b5aa4f, a generation spreads from the new machine alone, and enters the topology only if that machine leads the metadata group.
