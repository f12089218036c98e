# haproxy and trust-bundle wrote files that trusted a retired key (N136)

**Found by** an independent tester of networks and guards (a model).

| Symptom | Cause | Fix |
|---|---|---|
| `haproxy` exited with 0, and its file had a retired machine | After a 401 or 1 s, it used `cluster.toml` | It reads the metadata leader's topology, as `trust-bundle` does, or fails. Only a directory that awaits its bootstrap, and has never seen a committed topology or a 401, uses `cluster.toml`, and says so. |
| `trust-bundle` in an earlier copy published a rotated key again | The leader registered generations only from the file of its start | A reload passes the file to the metadata group's replica. Both commands also take later generations from the other nodes' views. |
| From reading: in such a copy, `haproxy` verified only the node's name | The outdated certificate lacks the generation's name, like one of an earlier release | Only a certificate of the current generation selects the plain name. |
| The documented scraper trusted `ca.pem` (part of U16) | The guide | It trusts `api-bundle.pem`. |

- **Tests:** `TestLeaderRegistersCertificateOfReloadedFile`, `TestOutdatedDirectoryTrustsOnlyLatestGeneration`, `TestHAProxyFileNeedsNoTopologyBeforeBootstrap`, and the test of the bundle in `e2e/retiredkey_test.go`.
- **Cost:** `haproxy` needs a quorum of the first order set. A scraper needs a new bundle when the storefronts do.
