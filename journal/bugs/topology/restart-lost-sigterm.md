# A node lost a SIGTERM that arrived just before its automatic restart

- **Found by** an independent tester of the operator's tools (a model): a node that was stopped during a resize kept running.
- **Cause:** the node checked for a signal once, flushed its log, and replaced its process, which discards a signal that Go's runtime has taken. The restart after a repair did not check at all.
- **Fix:** it restores the signals' default action, and only then checks for an earlier one.
- **Test:** `TestTerminationDuringRestartEndsProcess`.
