# A row that no replica had blocked every snapshot (N155)

**Found by** an independent tester of recovery (a model). After one account was lost on all five replicas, a member with a new disk stayed `recovering`.

**Cause.** A snapshot was a copy of verified files, and any damaged one failed it.

**Fix.** Once its repair is failing, a store sends a damaged file with zeros for the bad parts, which fail their checksums at the receiver too. A missing file is only listed. The receiver then repairs as any replica does.

The receiver's old store can have the last copy of a lost row, which the installation would delete:

| Its copy | Result |
|---|---|
| Recent enough for the sender's repair | It refuses the snapshot. The sender fetches the rows within 5 s, and the next snapshot has them. |
| Possibly in its write buffer | It refuses, and saves a checkpoint. |
| Older than the damaged file | No repair may use it, but a salvage can. The old store is kept by hard links, as `GROUP.replaced-INDEX`. |

**Rejected.** A blocked replica also pulls snapshots. If those could be damaged, five replicas with different bad blocks would end with one replica's damage on all. So only a member that the log cannot serve gets one.
Refusing whenever the receiver has any such row would keep most lagging members out, because their older files have outdated values of the lost keys.

**Tests.** `TestLostRowDoesNotBlockSnapshot` was an expected failure. The other tests of `damagedsnapshot_test.go` cover the table above.

**Cost.** Two flags in a snapshot's manifest, from cluster version 2. Before that, such a member stays out. A kept store holds its disk space until the operator deletes it.
