# One lost block of holds stopped all later expiries (N127)

**Found by** an independent tester (a model), who damaged one block of the table of holds on all replicas. A later hold stayed active, and another buyer got `out_of_stock`.

**Cause.** The scan failed at the block, and started again from the same position. The lost record of one hold had the same effect.

**Fix.** The scan skips the damaged blocks of a file, and keeps the other files' rows in that range. Since a lost block can have a hold's end, it then confirms each hold by a lookup, which fails if so.
The logged time stays before the damage, so those holds expire after a repair. The leader reads the damaged range again after a tenth of the damage's age, and at least each minute.

**Rejected.** Jumping to the time after the block: intact holds in that range, which can span hours, would never expire.

**Tests.** `TestLostRowOfHoldDelaysOnlyItsOwnExpiry`, `TestScanIntactOmitsOnlyRowsOfDamagedBlock`.

**Cost.** While the damage lasts, each new leader scans all holds since it. The holds in the lost block keep their units until a repair.
