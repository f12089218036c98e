# Review of the fixes of rollbacks, full disks, `bootstrap` and `restore`

An independent tester (a model) read 7097b397, 0023197b, 69a55cf5 and f21b2522, and tested d5a22298 on real processes for about 20 minutes.
All clocks were correct, and the finds are at cluster version 2. A reboot is a SIGKILL with a cleared run directory. The cases are in `e2e/cases`.

## Finds

### The disks of a drill outrank the running cluster

`replication/drill_disks_outrank_running_cluster.py`. A consistent copy starts on other machines, and gets no write. The real cluster serves throughout. Its payment nodes later boot onto the drill's disks.
`status` then says that the real order group "was rolled back", and that group stores a missing position.

| Next step | Result | Runs | Control | Parent of 7097b397 | 67b5aa4f |
|---|---|---|---|---|---|
| The latest payment disks return | **Regression:** `rolled_back` stays, also after a reboot of all nodes | 3 of 3 | 0 of 1 | 0 of 1 | 0 of 1 |
| The order nodes boot onto the drill's disks too | The report ends, and an acknowledged key commits again | 2 of 2 | 0 of 1 | 1 of 1, but it names the right side | Not run |

**Cause.** `ServiceTime.Last` is the time of the last reconciliation, not of the last service. In a cluster without elections it is old, so any later start of a copy wins.

### A rollback onto an abandoned history with a resize still clears

`replication/repeated_resize_clears_rollback.py`. Both databases in turn reboot onto the abandoned disks. The reported `rolled_back` ends, and an acknowledged key commits again. `mutual-rollback-clears` did not list this trigger.

| Resize since the common copy | Order nodes | Payment nodes |
|---|---|---|
| In both histories | 3 of 3 | 0 of 2 |
| Only in the abandoned one | 2 of 2 | 2 of 2 |
| Only in the latest one | 0 of 2 | 0 of 2 |
| None (control: before the copy) | 0 of 2 | Not run |

**Cause, by reading.** Each target of a resize sets its own `ServiceTime.First`, so `IsBefore` takes two resizes for two bootstraps.
If only the abandoned history has resized, the other database adopts its groups, and has no time for them. The evidence then lands on the latest disks, which the second reboot replaces.

### `restore` misses a token that was rotated after the last backup

`operator/restore_misses_rotated_token.py`: 3 of 3, control 0 of 1. The new cluster has the present storefront token of the running source, but the points have only the earlier one's hash.
`restore` probes no address, and one key buys the only unit in both clusters. It is no regression, and `unreachable-source-returns` did not list it.

## No find

| Case | Coverage |
|---|---|
| `core/unwitnessed_writes_across_restarts.py` | Six restarts during a payment outage, with SIGTERM, SIGKILL and erased disks. 69 reads after each revealed nothing, and earlier subjects stayed readable. 67b5aa4f blocks those. |
| `replication/full_disks_and_reboots_under_load.py` | 16 rounds of two full or stalled disks beside three reboots, up to two onto old or empty disks; about 3,500 checked writes |
| `operator/bootstrap_beside_surviving_disk.py` | An interrupted bootstrap, repeated on images with no, one order or one payment survivor. No empty cluster served. |
| `operator/killed_bootstraps_and_restores.py` | 14 finished sequences with kills, reboots and replaced disks, six of them beside nodes of 67b5aa4f. An earlier run ended with the symptom of [the lost permit](../../bugs/recovery/killed-bootstrap-loses-permit.md), after kills at a fixed delay. |
| `operator/backup_beside_million_changes.py` | Over a million creations during a pause of the command. It kept its point after 12 s, and started again after 22 s. Only the number of accounts was checked. |

## Changed tests

The three former expected failures and the golden test are at least as strict as before. The comment of `TestRestartAfterUnwitnessedCancellationBlocksEarlierHold` still says that a checkpoint has no subjects.

## Untried leads

- After a trial of a copy on the cluster's own machines, only one database gets its original disks back at first. By reading, those count as the earlier history and stay refused, even with a refreshed `Last`.
- Three histories; an abandoned history on only one of several replica sets.
- Renewals of the lease over more than 20 s, a leader change during them, and the memory after a killed backup.
- The probe of `restore` with API TLS; real `ENOSPC` instead of the fault switch; rolling back to 67b5aa4f.
