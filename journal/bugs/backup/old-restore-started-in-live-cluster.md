# The second release's `restore` started in a cluster that had data

**Found by** an independent tester of the operator's tools (a model), as a lead.

**Symptom.** Run by mistake against an upgraded cluster with data, the old program stopped writes and left the groups without rows in `restore_incomplete`.

**Cause.** A fix had inserted the history point before `IsEmpty` in a group's state. The old program read the point's length as "empty".

**Fix.** The new fields follow `IsEmpty`, so that program refuses the cluster before it changes anything.

**Not done.** Maintenance requests carry no version, so a node cannot refuse every command of another release. The changelog requires commands of the nodes' release.

**Test.** `TestGroupStateStartsWithFieldsOfSecondRelease`.

**Cost.** None.
