# A term raised by `trust-disk` kept a member from getting a checkpoint

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** two independent testers of recovery (both models): one by reading, the other on real processes.

**Symptom.** The member with the longest log was trusted, no leader was elected, and it then lost its store. The member with the checkpoint sent nothing, so the operator had to give up that log, and a checkout with it.

**Cause.** A member whose term is far below the requester's may have writes that the group gave up, and refuses. But the raised term had no entry, so the requester had given up nothing.

**Fix.** The request also has the term of the log's last entry, and the source compares that. The tester's script then kept the checkout, in one run.

**Cost.** One more field in the request. A trusted member that has no entry of the new leader, and loses its store, can now copy from an unerased member that returns with lost writes, while both are cut off. It must then be erased too, as an untrusted one always had to be.
An independent tester (a model) showed that in 3 of 3 runs, without a wrong answer or a lost write.

**Test.** `TestTrustedTermWithoutEntriesAllowsCheckpoint`.
