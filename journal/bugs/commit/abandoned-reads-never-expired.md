# Abandoned reads never expired

**Found by** independent testers of transactions, the server and recovery (models).

**Symptom.** After about 65,000 abandoned reads of one row in doubt, its group refused the reads of all rows. At a leader that could not commit, reads filled the heap.

**Cause.** Only a decision, a commit or a step-down ended a waiting read, and one limit covered the whole group.

**Fix.** A read waits for reservations for 6 s, and for its log entry for 5 to 10 s. A gateway whose client still waits repeats it.
The limit applies per row, and its refusal does not lower the gateway's credit. Short charge reads leave the admission window while they wait.

**Tests.** `TestAbandonedReadsOfRowInDoubtExpireAndBlockNoOtherRow` (sim), `TestReadsExpireAtLeaderThatCannotCommit`.

**Cost.** Reads of the row in doubt get 429 from [65,536 waiting copies](../overload/stall-shed-reads-of-popular-row.md) on.
