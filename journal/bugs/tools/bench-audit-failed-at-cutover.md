# The audit of `bench` failed at a resize's cutover

- **Found by** an independent tester of the operator's tools (a model), once.
- **Cause:** a cutover invalidates the cursors of whole-database lists. Only the `audit` command started again then.
- **Fix:** both share that loop.
- **Test:** `TestAuditStartsAgainAfterCutover`.
