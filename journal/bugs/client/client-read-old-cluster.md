# The Go client read from the old cluster after a resize

Superseded by [A move retires the old cluster](../../decisions/backup/retiring-the-old-cluster.md).

- **Found by** independent testers of the clients and of backups (models).
- **Symptom:** after the load balancer was pointed at the new cluster, `GetCharge` returned `NotFound` for acknowledged orders, also at a client that only read.
- **Cause:** cached routes bypass the endpoint. The old nodes still answered reads, so nothing made the client ask its endpoint again. Routes had no cluster ID, and were replaced group by group.
- **Fix:** a request to a node from the routes has `Checkoutdb-Cluster: ID;routed`. The node answers 421 if it has another ID, or if the group's leader marks its response as given while writes are stopped. The client then discards its routes and repeats the call at an endpoint. Polling the endpoint would only have shortened the window, and a node's own replica can lag behind `stop-writes`.
- **Test:** `TestClientReadsFromStoppedClusterOnlyThroughItsEndpoint`.
- **Cost:** about 60 bytes per routed request and one byte per peer response (peer protocol 6). While writes are stopped, a call can take one more round trip, and needs a working endpoint.
- **Remaining:** a client whose configured endpoint still leads to the old cluster reads its old state, since reads continue after `stop-writes` and the old cluster cannot know of its successor. See [both clusters of a move](../backup/both-clusters-answer-during-move.md).
- **Open:** without a working endpoint, reads fail while writes are stopped. Falling back to the routes would be this bug again. `TestReadOfStoppedClusterFailsWithoutEndpointAsExpected` shows it.
