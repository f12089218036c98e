# A refused restore resumed the writes of an empty group

**Found by** an independent tester of the fixes of accepted losses (a model).

**Symptom.** Disks from the first moments of a finished restore returned, with `trust-disk`. `status` advised another `restore`, which failed with "already finished". The group then accepted writes without any restored row.

**Cause.** A refused restore releases every reserved group, also one that it has not reserved, because an interrupted run may have done so.

**Fix.** If any group has a backup's ID, a group that was already reserved only goes to stopped writes. The error names it, and the choices: its latest disks, a new cluster, or `resume-writes`.
Loading it was rejected, because the order groups have recorded its loss, and refunds would restock nothing. Leaving it reserved was rejected, because no command could then continue without the rows.

**Test.** `TestRefusedRestoreResumesNoRolledBackGroup`.

**Cost.** One `resume-writes` to continue without the rows. Until then the group answers reads from its empty state, as after any accepted loss.
