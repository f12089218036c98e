# `audit` missed two orders of one key, and the reuse of a lost charge's authorization

**Found by** independent testers (models), through [an attempt that was decided twice](../commit/queued-attempt-decided-twice.md) and [a reused authorization](../recovery/authorization-reused-after-accepted-loss.md).

**Cause.** It compared no keys, and took authorizations only from charges.

**Fix.** A Bloom filter selects the orders whose key may have occurred, and a point read of the key's outcome decides. An order with `missing_charge`
adds its own authorization.

**Rejected.** A hash per order would break the documented bound on memory. A filter that is never cleared would cause a point read for nearly every order of a large cluster.

**Tests.** Two cases of `TestAuditCatchesPlantedMismatches`.

**Cost.** 32 MiB, and an estimated one point read per 1,000 orders.

**Remaining.** The filter is cleared after every 16 million orders, so a pair on both sides of such a point is missed. Shards pair no rows, so they report
a lost charge only as a difference.
