# `restore` reported a concurrent run as finished

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Of two restores that started 5 to 40 ms apart, one said that the restore "has already finished" while the other was still loading.

**Cause.** Only the first reading of the groups' states looked for a running restore. After the second, a group with the backup's ID counted as finished, and
the command also ended the other groups' reservations and resumed their writes.

**Fix.** A restore that has started between the two readings ends the command with a conflict, and the reservations stay.

**Test.** `TestRestoreLeavesGroupsToConcurrentRestore`.

**Cost.** None.
