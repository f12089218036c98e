# `backup` sent every retry to one silent node

- **Found by** an independent tester of backups (a model).
- **Symptom:** with five order groups and one paused payment node, `backup` failed after a minute.
- **Cause:** five concurrent timeouts each advanced a shared counter modulo five.
- **Fix:** failures of attempts that selected the same member count once.
- **Test:** `TestConcurrentCallsLeaveSilentMember`.
- **Cost:** none.
