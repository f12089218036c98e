# `resize` to the current size kept the groups of `init` (N174)

**Found by** an independent tester (a model).

**Symptom.** The manual promises the default groups after a resize. With the current node counts, the command reported success and changed nothing.
With two order sets and an odd `order_groups`, `init` put all order groups on one set.

**Cause.** The plan compared only node counts. The placement leaves the inventory's set alone if the order groups divide evenly among the others, which any count does among one.

**Fix.** The plan also compares the group counts. Planning unconditionally was rejected by reading: it can assign the same sets in another order, so a repeated command would move data.
A single other set gets all order groups only if they are fewer than the sets. Existing clusters keep their placement, which `cluster.toml` stores.

**Wrong guess.** The first fix gave that set at most one order group. A second tester (a model) found that `init` then refused what 67b5aa4f accepts: n sets, n - 1 inventory groups and 2 to n - 1 order groups.

**Tests.** `TestResizeToCurrentSizeGivesDefaultGroupsOnce` (e2e), `TestOddOrderGroupCountUsesBothOfTwoSets`, `TestGroupCountsOfPreviousReleaseAreAccepted`.

**Cost.** On a cluster with custom counts, a command that did nothing now restarts nodes and copies groups. `--dry-run` shows that.
