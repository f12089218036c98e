# A revoked token still worked (N137)

**Found by** an independent tester of networks and guards (a model).

## A node that missed the rotation

- **Symptom (part of U17):** a gateway that had been down committed a deposit with the revoked admin token, and `status` passed.
- **Cause:** tokens came only from each node's files.
- **Fix:** `rotate-token --finish` appends the token's hash to `revoked-tokens.txt`. Each node adds its file's hashes to the topology, from cluster version 2 on, and a merge keeps them. Every node refuses those tokens, and reports `outdated_token`.
  `status` also reports a node that refuses the admin token or accepts a listed one, which needs no cluster version. A gateway stores no topology, so it waits up to 1 s for one before it listens.
- **Rejected on paper.** If the command submitted the hash, it would need a running, finalized cluster, and would revoke before the distribution that the documents promise.
- **A first version failed** the tester's script. Only the metadata leader registered hashes, at its next tick and once it had heard all sets, and the gateway returned before that. It also missed a leader that the distribution had skipped.
  Any node now spreads them. So that a rotation in one export cannot revoke a token everywhere, as in N133, the command records nothing there.
- **What remains:** a node accepts the token until it has a peer's topology. That is one exchange after the start of a member or a spare, or the end of a cut. Waiting for that at each start would delay every restart, because peers answer only a stamp that differs.
  A node without peers has the same disk whether or not a rotation took place, so it could only refuse every token, also that of `status` in a cluster that is down.
  `TestIsolatedNodeThatMissedRotationAcceptsRevokedTokenAsExpected` shows the acceptance, and its end once peers run.
- **Tests:** `TestGatewayThatMissedRotationRefusesRevokedToken`, `TestTopologyRevokesTokenOfOutdatedDirectory`, `TestRevocationsSpreadWithoutLeaderFromSecondVersionOn`, `TestRotationRevokesTokenOnlyOutsideExportAndIfUnused`.
- **Cost:** 67 bytes of topology per rotation. A revoked token cannot be put back. In a cluster that is down, a gateway listens 1 s later.

## A waiting feed request

The token was checked only with the head. The feed now checks it again before it sends any page, and answers 401. **Test:** `TestWaitingFeedRequestGetsNoEventAfterRevocation`.
