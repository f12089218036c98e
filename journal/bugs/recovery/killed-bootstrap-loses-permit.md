# A `bootstrap` or `restore` that is killed as it consumes its permit needs `--confirm-disks`

- **Found by** an independent tester of the operator's tools (a model), by a random SIGKILL; `e2e/cases/operator/killed_restore_loses_permit.py` aims at the window.
- **Cause:** the command deletes `bootstrap.permit` before it records the disks in `bootstrap.toml`. Nothing is lost, and the error prints the command that continues.
- **Open.** In the other order, a kill would leave a valid permit beside a started bootstrap, and an older `bootstrap.toml` could then form a second cluster. One rename could do both, if the permit became the record; that was not built.
