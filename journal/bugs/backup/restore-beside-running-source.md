# U8: a plain `restore` left two clusters answering

**Found by** testers (models) on real processes of an earlier release. It was [documented as a caveat](../../decisions/backup/retiring-the-old-cluster.md).

**Symptom.** Without `--retire`, the old cluster kept answering, so one key could commit in both.

**Cause.** The command knew nothing of the old cluster but its ID.

**Fix.** A point has its nodes' API addresses and a salted hash of its storefront token. `restore` sends each address a health check with the old `cluster_id`, and one with the new. Only a node of the old cluster accepts the first and refuses the second. If the new cluster has that token, it then refuses, unless it has `--retire` or `--independent`.
It checks before the load and again before the groups serve. The checks are plain `HEAD` requests, so they need neither the old authority nor a token.

| Rejected | Why |
|---|---|
| Always requiring one of two flags | It breaks every script for a lost cluster, and a flag that is always passed checks nothing. |
| Refusing beside any running source | Built first. It broke the documented drill, whose cluster has its own tokens, so that no client can use both. |
| Counting only nodes that are ready | A failed cluster can recover, and one with stopped writes serves stale reads. |
| Retiring the old cluster by default | A drill would end production. |

**Cost.** A copy with the tokens of its running source needs the flag. If the old machines drop packets, a restore takes 4 s longer. Manifests have the addresses from cluster version 2 on, so earlier points and those of `salvage` get no check.

**Open.** A cluster that is cut off or paused looks like a dead one, for which a restore must finish. Only a lease from outside could stop it, and it would stop every cluster that loses that service (`TestUnreachableSourceReturnsBesideRestoredClusterAsExpected`).

**Test.** `TestRestoreBesideRunningSourceWithSameTokenNeedsFlag`.

## A token from after the last backup

**Found by** an independent tester (a model), who rotated the storefront token after the last backup. No point had its hash, so `restore` probed nothing (`restore_misses_rotated_token.py`).

**Fix.** `restore` now always probes. If no point has its token's hash, it sends that hash to the old cluster's nodes, as `/healthz?storefront_hash=`. A node answers 200 only if it accepts that token.
That also covers a backup from a directory without the storefront token.

| Rejected on paper | Why |
|---|---|
| Sending the token | The command cannot authenticate those addresses. |
| Refusing every token that the new cluster's `init` did not generate | Existing directories have no such record, and a drill may bring its own token. |

**Cost.** The 4 s beside machines that drop packets now also apply with other tokens. The hash travels without TLS, to an address that has answered as the old cluster.
It reveals no generated token, which has 130 bits, but lets an eavesdropper test guesses of one that an operator chose. Anybody who reaches a node could already do so with a request.

**Tests.** `TestRestoreBesideRunningSourceFindsTokenOfLaterRotation`, `TestHealthCheckMatchesOnlyHashOfStorefrontToken`.
