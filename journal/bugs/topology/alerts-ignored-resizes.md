# Three alerts were silent during or after a resize (N164)

**Found by** two independent testers (models). All three predate resizing.

| Silent for | Cause | Fix |
|---|---|---|
| A lost replica set during the retention | The rule counted retired groups as running ones. | It omits those with the series `group_inactive`. A label on `group_state` would have split its series at each cutover. |
| A stalled resize | `topology_operations` counted only replacements. | It counts what `status` lists. |
| A dead member after a growth had used all spares | The cluster looked like one that never had spares. | Any resize counts. |

**Tests:** `deploy/alerts_test.yml`, `TestClusterThatHasGrownOntoAllSparesHasHadSpares`. The count of operations has no test in the project.
