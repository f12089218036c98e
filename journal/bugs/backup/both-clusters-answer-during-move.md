# During a move, both clusters can answer

Superseded by [A move retires the old cluster](../../decisions/backup/retiring-the-old-cluster.md).

- **Found by** independent testers of the clients and of backups (models). It is the rest of [the Go client's stale reads](../client/client-read-old-cluster.md).
- **Symptom:** a client whose endpoint still leads to the old cluster reads its old state. One that reaches the new cluster before `restore` gets a decline, which is stored, and `restore` then refuses that cluster.

Neither can be fixed in the nodes, because each cluster is in the same state as one that must answer:

| Cluster | Cannot be told from | What that one must do |
|---|---|---|
| The old one, after the switch | The same cluster before the switch, or in a move that will be abandoned. No message passes between the clusters, and after a disaster none can. | Serve reads and replays while writes are stopped |
| The new one, before `restore` | A new installation | Decline a checkout of an unknown SKU, and store that |

Only the operator can tell them, and a new flag or command would do no more than the means that exist. The procedures now use those by default. The new cluster's writes stay
stopped until the old cluster is, so both have the same state while clients switch. A new cluster that clients can reach keeps its own tokens until it is restored, so they get 401, which stores nothing.
`restore` still refuses a stored decline: a client has seen it, and the backup can have a commit under the same key.

- **Cost:** two more commands. A first procedure stopped the old cluster before the switch, so that reads failed in between.
- **Test:** `e2e/testdata/knownissues/both_clusters_answer_move.py`, expected to fail. Its control follows the procedure, and must pass.
- **Remaining:** an operator who departs from that order gets the symptoms above.
