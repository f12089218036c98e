# A node certificate expired without a warning, and prevented the next start

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a renewal for ten days, a node whose API does not use its node certificate exported no expiry. Once that had passed, its start failed.

**Cause.** Only the API certificate had a metric. The start verified the node certificate against the clock, although peers deliberately do not.

**Fix.** The start verifies as peers do, so a wrong clock cannot prevent it either. The metric has a `node` series, which the existing alerts cover.

**Test.** `TestNodeWithExpiredCertificateStartsAndExportsItsExpiry`.

**Cost.** A node that uses one certificate for both purposes raises each alert twice.
