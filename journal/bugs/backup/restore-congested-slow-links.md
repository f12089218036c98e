# `restore` congested slow links with copies of its batches

- **Found by** an independent tester of backups (a model).
- **Symptom:** with 20 Mbit/s peer links, a restore of 7 MB stopped at about 20% and failed.
- **Cause:** all groups got 1 MiB at once. The gateway and the command both resent a slow batch, and the leader proposed every copy.
- **Fix:** the gateway does not resend a large batch to the same leader, and a leader proposes it once. After a failure the command asks for the group's state before it resends. While batches are slow it sends one at a time, and its timeout doubles.
- **Tests:** `TestLargeMaintenanceRequestIsNotResentToItsLeader`, `TestLeaderProposesOnlyFirstCopyOfNextBatch`, `TestBatchIsSentAloneAfterFailure`, and `TestInterruptedRestores` for the command's resends.
- **Cost:** a batch that is lost between nodes is repeated after 5 s, not after a round trip.
