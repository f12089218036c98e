# A closed standard error ended the node

**Found by** an independent tester of the network (a model).

**Symptom.** After the log collectors had exited, one planned stop made the other nine nodes log a record, and all died of SIGPIPE.

**Cause.** Go's runtime ends a process whose write to descriptor 2 fails with EPIPE, unless the signal is ignored. `dev` ignored it, and `node` did not.

**Fix.** `node` ignores SIGPIPE. The other commands keep the default, so that a pipe into `head` still ends them.

**Test.** `TestNodeWithClosedStandardErrorServesAndStops`.

**Cost.** None. The records are lost, since nothing reads them.
