# A restarted gateway accepted a replaced node's key

**Found by** an independent tester of the operator's tools (a model). A gateway that had learned of a replacement only from its peers restarted, reached
only the old machine, and kept a connection to it.

**Cause.** A node without replicas never opened its data directory, so the generations were only in memory. The reason given was that it is in no quorum,
but it forwards clients' requests and believes the answers.

**Fix.** A gateway opens its data directory at the first replacement, and saves the generations there. A failed save is the new problem `unsaved_generation`;
before, a node with a full disk was cut off without saying why.

The first version opened the directory at every start. A model reviewer showed that this stopped gateways whose directory was read-only, full or shared,
which had worked before. Such a gateway now needs only an up-to-date `cluster.toml`.

**Tests.** `TestRestartedGatewayRefusesReplacedMachine` fails without the fix. `TestUnsavedGenerationIsProblem` covers the problem, and
`TestGatewayWithoutUsableDirectoryFollowsItsClusterFile` the second version.

**Cost.** After a replacement, a gateway without a writable directory of its own is cut off until it gets the new `cluster.toml`.
