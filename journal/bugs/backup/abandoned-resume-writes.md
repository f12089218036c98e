# An abandoned `resume-writes` undid a later `stop-writes`

- **Found by** an independent tester (a model).
- **Symptom:** a `resume-writes` was interrupted while a paused node held its request. `stop-writes` then reported success, the node continued, and the group accepted checkouts that the resize's last backup lacked.
- **Cause:** the request was conditional on the group's `ModeVersion`, but `stop-writes` sent nothing to a group that was already stopped, so the version stayed valid. The same held for an abandoned `stop-writes`, and `StartRestore` had no condition.
- **Fix:** each command sends its action to every group, and the action raises the version even if the mode stays. `StartRestore` names the version of its own reservation. A command no longer repeats its action with a newer version: it fails if another one interferes, and checks all modes at its end.
- **Tests:** `TestAbandonedModeChangeDoesNotUndoLaterCommand`, `TestInterruptedRestores`.
- **Cost:** one log entry per group and command. `StartRestore` has one more field.
