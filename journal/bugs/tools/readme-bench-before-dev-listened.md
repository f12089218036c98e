# The README's `bench` ran before `dev` listened

**Found by** an independent tester of the upgrade and the documents (a model), on real processes.

**Symptom.** Pasted as one block, the README's `dev &` and `bench` failed at once with "connection refused" and a request for `--allow-test-orders`. So did the second release's.

**Cause.** `bench` asks the nodes once whether they belong to a `dev` cluster, and none listened yet.

**Fix.** The block runs `status --wait` first.

**Test.** None, as only the text changed. The tester's script failed in 2 of 2 runs without that line, and in 0 of 2 with it.
