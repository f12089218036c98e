# A node lost a SIGTERM that arrived just before its automatic restart

- **Found by** an independent tester of the operator's tools (a model): a node that was stopped during a resize kept running.
- **Cause:** the node checked for a signal once, flushed its log, and replaced its process, which discards a signal that Go's runtime has taken. The restart after a repair did not check at all.
- **Fix:** it restores the signals' default action, and only then checks for an earlier one.
- **A first fix failed** the tester's script: `signal.Reset` leaves the runtime's handler installed, and the exec ended the thread that was running it. The node now calls `rt_sigaction`.
- **It then ignored a second signal,** which a second tester (a model) found: its channel stayed registered. `TestSignalAfterEndOfContextEndsProcess` covers that.
- **Test:** `TestTerminationDuringRestartEndsProcess`. Only `e2e/cases/operator/automatic_restart_loses_sigterm.py` reaches the race with the exec.
