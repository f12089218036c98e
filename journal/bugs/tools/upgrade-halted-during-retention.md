# The rolling upgrade could not start during a resize's retention

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** for an hour after a resize, `status --can-stop` refused every node while another member with a retired group ran 67b5aa4f. The way back halted likewise.
- **Cause:** N153 was fixed only in the node. That release's nodes still refuse `/readyz?voting=true` for a retired group, which commits nothing.
- **Fix:** the command accepts a refusal whose lines are all that message for a retired group. The node has then checked its other replicas.
- **Rejected:** an upgrade step that waits for the deletion. The way back can be urgent.
- **Test:** `TestCanStopIgnoresRetiredGroupsOfPreviousRelease`.
