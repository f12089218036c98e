# A freed node that replaced a member exited on every start (N149)

**Found by** an independent tester (a model), in two ways: a member was dead when the retention ended, or the bound node later had an empty disk.

**Cause.** A node with any open store took a binding for the work of another history of the metadata group, and exited before it had stored the topology. In the first case one epoch
both deleted its groups and bound it. In the second it ran its long deleted groups of the cluster file.

**Fix.** It exits only if one of its groups is not deleted, and otherwise drops its settings file and restarts as the member. The controller also binds only a node whose report
has the current topology and needs no restart, and never in the epoch of a deletion, since a node may have to keep a replica.

**Tests.** `TestFreedNodeIsBoundOnlyAfterItsRestart`, `TestOnlyUndeletedGroupsForbidBindingToAnotherMember`.

**Cost.** A freed node replaces a member a few seconds later.
