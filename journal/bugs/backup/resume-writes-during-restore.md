# `resume-writes` opened a half-restored cluster

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** after an interrupted restore, `status` advised `resume-writes`. The cluster then declined committed keys, and the restore could not continue.
- **Cause:** a restore began with an ordinary stop of writes, which a group could not tell from an operator's. `resume-writes` changed groups before it had checked all of them.
- **Fix:** a restore begins with its own mode, `Reserved`, which is reported as `restore_incomplete` and which only `restore` ends. `stop-writes` and `resume-writes` check every group first. A rerun reserves the groups that have not started. At its end, `restore` compares each group with the number of batches that it read from the backup, and no longer with the group's own number.
- **Test:** `TestInterruptedRestores`.
- **Cost:** a new mode and two new log commands, which earlier releases cannot read.
