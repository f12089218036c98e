# An interrupted backup ended its pause at a silent member

**Found by** an independent tester of the backup's pause (a model).

**Symptom.** With a round trip of 2 s and one paused member, writes resumed 8.3 s after SIGINT instead of 1.2 s.

**Cause.** The cancelled request counted as a failure of its member, so `EndPause` went to the next one.

**Fix.** A cancellation is no failure, and `EndPause` goes to all members at once.

**Failed attempt.** Only keeping the member. A second tester (a model) then saw 7.1 s if that one was silent.

**Tests.** `TestCancelledRequestKeepsItsMember`, `TestInterruptedBackupEndsPauseBesideSilentMember`.

**Cost.** Four more requests per group after an error.
