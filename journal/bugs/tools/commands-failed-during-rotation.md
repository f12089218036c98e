# Commands got 401 between rotate-token admin and its distribution (part of N175)

- **Found by** an independent tester of the operator's tools (a model), with `backup`.
- **Cause:** commands sent only `admin.token`, which no node has before the distribution.
- **Fix:** during a rotation they start with the previous token, which every node has, and try the other after a 401. Commands that use the Go client take the one that the topology's read has shown to work.
- **Test:** `TestCommandsWorkInEachStepOfAdminTokenRotation`. `TestCommandsAvoidNodeWithPreviousAdminToken` now removes the previous token, so that its node still refuses the commands.
- **Cost:** a refused request is sent twice.
