# An interrupted backup ended its pause at a silent member

**Found by** an independent tester of the backup's pause (a model), who also wrote the fix.

**Symptom.** With a round trip of 2 s and one paused member, writes resumed 8.3 s after SIGINT instead of 1.2 s.

**Cause.** The cancelled request counted as a failure of its member, so `EndPause` went to the next one.

**Fix.** A cancellation is no failure.

**Test.** `TestCancelledRequestKeepsItsMember`.

**Cost.** None.
