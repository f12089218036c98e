# One node with the previous admin token failed the operator's commands

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A machine was down during `rotate-token admin`, and returned with its previous export. `backup`, `audit`, `stop-writes` and `resume-writes` failed with its 401, although they worked while it was down.

**Cause.** They took one node's 401 for the group's answer.

**Fix.** A maintenance request fails once a majority of the group's members, or of the targets, has refused it, so a wrong token still fails at once. `audit` starts again with only the nodes that accept the token.

**Unchanged.** The Go client returns a node's 401, as documented, and so do `import`, `bench` and `check`.

**Cost.** Such an audit repeats its reads.

**Tests.** `TestCommandsAvoidNodeWithPreviousAdminToken`, `TestRefusedTokenIsFinalOnlyAtMajority`.
