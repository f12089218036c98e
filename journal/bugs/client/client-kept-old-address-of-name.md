# The Go client stayed at a name's old address

**Found by** an independent tester of the clients (a model).

**Symptom.** After `stop-writes`, `backup` and `restore`, the endpoints' names got the new cluster's addresses, and the old nodes kept running. 30 s later, a connected client still got
`writes_stopped` for checkouts, and 404 for the charge of an order that the new cluster had acknowledged.

**Cause.** A name was resolved only at a dial. [The check of the endpoint's cluster](client-stayed-on-old-cluster.md) used the open connection, and kept it from becoming idle.

**Fix.** A connected client resolves its endpoints' names every 5 s, and those of nodes that have answered 421. A connection to an address that is not in the answer finishes its requests and closes. A failed lookup changes nothing.

**First version.** It [missed idle clients and the names of nodes](idle-client-kept-old-address.md).

**Rejected.** A maximum age of connections would also cover a TCP load balancer that keeps them at the old cluster. But it would repeat thousands of handshakes over HTTP/1.1, and make a failure of DNS an outage.

**Remaining.** Such a balancer, and the time until the next lookup, are cases of [an endpoint that still leads to the old cluster](../backup/both-clusters-answer-during-move.md). Stopping the old nodes first avoids both. `TestOpenConnectionReadsOldClusterAsExpected` shows the first.

**Test.** `TestClientLeavesAddressThatItsEndpointNoLongerHas`.

**Cost.** Up to two lookups per such name every 5 s. A name whose answers rotate through its addresses causes new connections that often.
