# Review of the fixes of certificates, upgrades and the ledger

An independent tester, a model, ran c8592788 as separate processes on four cores of a busy machine. The scripts are in `e2e/cases`.
Each original find's script passes now. One of them expected the first wording of a refusal, and is updated.

## Finds

| Find | Cause | Script and runs |
|---|---|---|
| **Regression of 6c15e5d5.** A drill's consumer has its cursor file beside the shop's, and records a refund of 100. The shop refunds 10, and its consumer pays 100. | Every `*.refunds` in that directory counts, and a limited refund sends the others. | `clients/capture_pays_refund_of_drill.py`: 2 of 2; control and parent 0 of 1 |
| **Regression of 46cc3d96.** All ten nodes reload a leaf with its authority's former intermediate, or a first `api.pem` without one. None then accepts a new client. | Only a chain that shrinks to one certificate counts as incomplete. | `clients/reload_accepts_wrong_intermediate.py`: 2 of 2 for each chain; control and a8472332 0 of 1 each |
| `finalize-upgrade` succeeds beside a node that has just returned to 67b5aa4f, if its set's submitter pauses for 2 s. That node exits. | Not confirmed. By reading, the submitter's ticks omit its pause, so a heartbeat of the earlier process looks fresh. | The existing `operator/paused_submitter_passes_finalization.py`: 4 of 38 attempts; parent of 19a18887 2 of 38; control 0 of 20 |
| After the installation by zones, a renewal in the top directory reaches no node. The reloads and `status` succeed. | `nodes/NAME/api.pem` takes precedence, and the guide does not say to remove it. | `clients/api_certificate_by_zone.py --renew`: 2 of 2 |

I first took the third for a regression of 19a18887, because the parent passed its first 21 attempts. A build that failed each request which had once seen the old binary did not fix it.

ed8b2a96 also accepts `01/05/2027` again under `Sale deadline`, `Sale expiry` or `Sale through`, in a row whose sale price equals its price. That is the cost of accepting it under `Last sale`.

## What held

| Change | Test |
|---|---|
| 1fba824f | With API TLS, `restore` was right at six stages of a rotation, such as one reloaded node or one surviving node. A source of 67b5aa4f did not block a cluster with its own token (`clients/restore_beside_rotating_source.py`). |
| f3ffe97f, 19a18887 | 15 nodes with retired groups rolled forward, back and forward. `--can-stop` refused a third member. `finalize-upgrade` named an old node in 3 s, and in 8 s beside a dead one (`operator/upgrade_and_return_beside_retired_groups.py`). |
| a460b413 | In that run, a reader kept the groups for 48 s with a retention of 20 s. They were deleted 31 s after its last read. |
| ed8b2a96 | 400 dry runs beside the parent, with titles, line endings and separators: every stray quote is refused, and no valid file newly. |
| 771f06a9 | A page of 140 groups without any event still fails after 5 s. |
| 3b8efa77 | Only the two existing cases of a resized backup ran. Both refuse. |
| 1cca0e53 | With the name `api.checkoutdb.invalid`, a retired key got 0 of 20 requests, also with both authorities in one file. |
| 46cc3d96 | The installation by zones, through HAProxy 2.6.12, with 5 or 10 s before each reload of the proxy: 1 of about 63,000 requests failed in five runs. It was a patch that got 503 in the first zone's window. The control had none in 20,903. Most patches were refused by the node for their `If-Match`, so they test only the connection. |

No changed test is weaker than before.

## Not tested

- A salvage after a `recover-quorum` of only one of several order sets. It may now refuse without need.
- The retention under repeated changes of the metadata leader.
- The installation by zones with a dead node, or with HAProxy 3.
