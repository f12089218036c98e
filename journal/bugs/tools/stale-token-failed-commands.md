# One node with the previous admin token failed the operator's commands

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A machine was down during `rotate-token admin`, and returned with its previous export. `backup`, `audit`, `stop-writes` and `resume-writes` failed with its 401, although they worked while it was down.

**Cause.** They took one node's 401 for the group's answer.

**Fix.** A maintenance request fails once a majority of the group's members, or of the targets, has refused it, so a wrong token still fails at once. `audit`, `explain` and `import`, whose reruns are safe, start again with only the nodes that accept the token.
The first fix omitted `import` and `explain`; an independent tester of that fix (a model) found the latter.

**Unchanged.** The Go client returns a node's 401, as documented, and so do `bench` and `check`, which test the nodes as clients see them. `--targets` can omit that node.

**Cost.** Such an audit repeats its reads. Such an import counts the rows of its first attempt as existing, and says so.

**Tests.** `TestCommandsAvoidNodeWithPreviousAdminToken`, `TestRefusedTokenIsFinalOnlyAtMajority`.
