# Reads of an adjustment's key never expired

**Found by** an independent tester of the commit protocol (a model), as a lead from reading the code. A developer (a model) reproduced it in the simulator.

**Symptom.** While an adjustment's decision was held, the leader retained 1,042 copies of 101 reads, although 100 of them had timed out.

**Cause.** Only the decision or the end of the term ended [such a read](adjustment-declined-after-restock.md), and each resend added one.

**Fix.** A read expires after 6 s, as at a participant, and a resent copy is discarded. Beyond 256 reads for one attempt, further reads of that key get 429.

**Tests.** `TestAbandonedKeyReadsExpire` and `TestKeyReadsBeyondLimitAreRefused` (sim).

**Cost.** That 429.

**No bug.** The same tester suspected that polling starves a decline, because a read ends a confirmation that has timed out. The late reply lengthens the next
timeout, so `TestKeyReadsDoNotStarveDeclineAtSlowGateway` passed without a change, with replies that take up to 1.5 s.
