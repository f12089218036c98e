# A restarted gateway accepted a replaced node's key

**Found by** an independent tester of the operator's tools (a model). A gateway that had learned of a replacement only from its peers restarted, reached
only the old machine, and kept a connection to it.

**Cause.** A node without replicas never opened its data directory, so the generations were only in memory. The reason given was that it is in no quorum,
but it forwards clients' requests and believes the answers.

**Fix.** Every node locks its data directory, checks its identity and saves the generations there. A failed save is the new problem `unsaved_generation`;
before, a node with a full disk was cut off without saying why.

**Tests.** `TestRestartedGatewayRefusesReplacedMachine` fails without the fix. `TestUnsavedGenerationIsProblem` covers the problem.

**Cost.** A gateway needs a writable data directory of its own.
