# The Go client still used the old cluster after a move

**Found by** an independent tester of the clients (a model), who tried to break [the first fix](client-read-old-cluster.md).

| Symptom | Cause | Fix |
|---|---|---|
| After a resize, lists came from the old cluster. | A request in a goroutine dropped its calls before the check for stopped writes, so it never got 421. | The mark is recorded when the calls complete. |
| Read in the code: a list's second page would take the new cluster's cursor to the old one. | The list kept its first group. | It uses the endpoints once that group's routes are discarded. |
| After a restore without `stop-writes`, checkouts kept committing at the old cluster. | While its cached leaders answered, the client never asked an endpoint again. | It asks one every second while it is in use. That alone left the first call after an idle period, which now starts at an endpoint. The restore's procedure now stops the old cluster first. |

- **Tests:** `TestRoutedListOfStoppedGroupIsMisdirected`, `TestClientLeavesClusterThatItsEndpointHasLeft`.
- **Cost:** one small request per second and active client. A call after 3 idle seconds can take one more hop.
- **Remaining:** if the old cluster was not stopped, it gets a client's calls for up to 3 s, or until an endpoint answers. Closing that window would take a request to the endpoint before every call, which is `DisableRouting`.
