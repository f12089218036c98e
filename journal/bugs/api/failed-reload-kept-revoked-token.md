# A failed reload kept a revoked token

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** after `rotate-token --finish` and SIGHUP, the old admin token still worked if the same reload met an invalid API certificate or a full disk, while `status --wait` passed. A node that was waiting for disk space ignored SIGHUP.
- **Cause:** a reload was one sequence that ended at its first error, which was only logged. The server of a delayed start was never reloaded.
- **Fix:** each role's tokens, the certificate and the peers' settings are applied independently, even with an invalid `cluster.toml`. The peers' part has its own goroutine, because it writes to the disk and can block. A part that fails is retried every second and is a problem in `status`.
- **Tests:** `TestFailedReloadRevokesTokenIsReportedAndIsRetried`, `TestStartingNodeReloadsTokens`.
- **Cost:** while a reload fails, the node also picks up later edits without another SIGHUP.
