# A stale charge from a leader that stepped down

**Found by** an independent tester of transactions (a model).

**Symptom.** After a refund's 201, `GET /v1/charges/{order_id}` said `committed`, if the decision was undelivered and the payment
leader stepped down while it read the charge from disk.

**Cause.** The read looked for a reserved refund only after the disk had answered. A step-down drops all reservations, so it found none.
Each callback had to test the leadership itself; this one did not, and the others could not tell a later leadership from their own.

**Fix.** `ReadServer.EndTerm` turns the result of every unfinished read into `NotLeader`, for participants and coordinators alike.
Lists that wait for all rows, which also outlived the leadership, are refused too. The gateway repeats the read at the next leader.

**Test.** `TestChargeReadThatOutlivesLeadershipIsRepeated` (sim).

**Cost.** A read that spans a leader change runs twice.
