# A purchase-limit decline was confirmed before its cause had committed

**Found by** an independent tester of the commit protocol (a model), as a lead from reading the code. A developer (a model) reproduced it on real processes, in 8 of 8 rounds with stalled disks.

**Symptom.** A customer's first cart was proposed, but its replication was delayed. The client of a second cart disconnected meanwhile. That cart stored `purchase_limit_exceeded`,
although the customer had no order during its request, and its retry replayed the decline after a refund.

**Cause.** The count includes proposed commits, and [the confirmation](limit-decline-after-disconnect.md) had to follow only their proposal.

**Fix.** A cart sends no query while a checkout of its customer and of a limited SKU is proposed but unapplied. Its decline resumes when that checkout is applied.

**Rejected.** Waiting for all the customer's commits would cost a batch one commit for each decline that follows an order of another SKU.

**Test.** `TestProposedCommitConfirmsNoLimitDecline` (sim).

**Cost.** Such a decline, and its customer's later commits, wait for one more commit of the order group.

**Replaced** by [a retry](limit-decline-after-limit-cleared.md), because those waits [added up](limit-declines-stalled-batch.md).
