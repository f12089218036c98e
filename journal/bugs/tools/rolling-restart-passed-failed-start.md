# The rolling restart continued after a failed start (N166, U40), and `status --wait` passed with a cut-off spare (N175)

**Found by** independent testers (models), on real processes.

## The rolling restart

- **Symptom:** with nodes that did not start again, the documented loop went on until two members of a set were down.
- **Cause:** `--can-stop` tolerates dead machines, and nothing told it which nodes the loop had restarted itself.
- **Fix:** the documented loop passes them in `--require-up`, and exits if `systemctl` fails. A node that answers must already vote and have caught up.
- **Rejected:** refusing while any node is down, which breaks the promise that a rollout passes a dead machine. Peers cannot tell a failed start from a machine that was shut down for good.
  A `curl` of `/readyz?voting=true` needs each node's address and the CA, and never passes at a spare.
- **Test:** `TestRollingRestartHaltsAtNodeThatFailsToStart`.
  [`rolling_restart_halts_after_failed_start.py`](../../../e2e/cases/operator/rolling_restart_halts_after_failed_start.py) runs the loop that the manual prints. It stops one node, and two with the manual of 67b5aa4f.
- **Cost:** a script that copied the earlier loop behaves as before, until it adds the flag.

## The spare

- **Cause:** a spare has no replica whose state could show the cut, and only gateways' probes were checked.
- **Fix:** with `--wait`, each spare that answers must pass the probes too. One that fails is not counted as up.
- **Test:** `TestStatusWaitsForSpareThatIsCutOff`.
- **Cost:** one probe for each spare.
