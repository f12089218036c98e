# A lost record of an undelivered decision blocks its participant's stream (open)

**Found by** the developer of [the partial comparison](lost-order-blocked-verification.md) (a model). Its test restarted the nodes directly after a deposit, and lost that deposit's record. After another change had shifted the timing, no sale started.

**Cause.** A new order leader looks up each attempt that a participant still has pending. If that read needs a lost block, the stream to that participant never opens.
The record must have reached a checkpoint before its decision reached the participant, so that one was down or cut off for seconds.

| Option | Why not |
|---|---|
| Abort or commit the attempt | Either can be wrong. |
| Open the stream, and leave the attempt pending | The opening compares both sides' digests of commits to detect a rollback, which needs the decision. |
| Derive the decisions from the digests | The difference of the checksums identifies the committed subset, but a block has about 100 attempts, and the search is exponential. It would do for a few. |

All were judged by reading. **Test.** `TestLostUndeliveredDecisionBlocksStreamAsExpected`.
