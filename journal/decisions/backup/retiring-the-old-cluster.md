# A move retires the old cluster

This replaces [both-clusters-answer-during-move](../../bugs/backup/both-clusters-answer-during-move.md), which held that the nodes cannot prevent it,
and the mark on responses in [client-read-old-cluster](../../bugs/client/client-read-old-cluster.md).

**Problem.** After a move, the old cluster served stale reads until someone stopped it, and a client could store a decline in the new one before its restore.
A six-step procedure avoided both. The Go client used only its endpoints while writes were stopped, so reads failed if those were down, and an open connection through a
TCP load balancer still stayed at the old cluster.

**Decision.** `restore` creates a new cluster's groups in the mode `Reserved`. With `--retire` it loads them, logs the irreversible mode `Retired` in every old group, and only then lets them serve.
A cluster with stopped writes is thus always current, and the mark is gone.

| Question | Options | Choice |
|---|---|---|
| No write since the backup | Compare log positions; compare contents; compare `ModeVersion` | Idle logs advance, and contents need a second backup. The point records the version of each idle, stopped group, and `Retire` is conditional on it. A repeated `stop-writes` needs another backup, which continues the same restore. |
| A concurrent `resume-writes` | Two phases; one deciding group | A reversible first phase has the same race with its undoing. All three commands change the first order group before the others. Without that, `TestRetirementLosesNoWriteAndCanBeResumed` fails. |
| The answer | 421; 503 | Storefronts and proxies retry 503 and treat 421 as final, so it is 503 `cluster_retired`. A request from cached routes gets 421, on which the Go client already discards them. |
| Open connections | Only the status; close them | With only the status, all retries of a client behind a TCP load balancer stayed at the old cluster until its timeout. The response now ends its connection. |
| A second `--retire` | Idempotent; bound to the successor | It would restore the old state while the first successor has later writes, so the group stores that `cluster_id`. |

**The flag is stored.** At first only the command knew of `--retire`, so a repeat without it finished the restore, as `status` advised, and both clusters answered.
The new groups now store the predecessor, and refuse `FinishRestore` until the command has cleared it. Storing it just after the reservation was not enough: a kill between the groups'
creation and that command reproduced the bug in three of three runs. It is now in `bootstrap.toml` and in each group's first command. Letting `--retire` follow a finished restore was
rejected, because a staging copy could then retire production.

A retired cluster still allows backups, so losing the successor and the backup together loses nothing.

**Remaining.** An unreachable cluster cannot be told. A restore without `--retire` [checks the old one](../../bugs/backup/restore-beside-running-source.md) if both have one storefront token.
