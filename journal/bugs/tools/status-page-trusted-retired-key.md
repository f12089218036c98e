# The status page sent the admin token to a retired key

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After `replace-node`, a node without the new `cluster.toml` polled the old address, and accepted the old key there.

**Cause.** The page's client compared certificates only with the cluster file, although the node had learned the new generation from its peers.

**Fix.** Each handshake also uses the transport's generations or, while the node starts, those on its disk.

**Test.** `TestCollectorRefusesKeyThatOnlyPeersHaveRetired`.

**Cost.** None measured.
