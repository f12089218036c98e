# Fourth test of the operator's tools

An independent tester, a model, ran unchanged builds of e50c00ba and 67b5aa4f, with one process per node, for about 40 minutes on four cores of a busy host. The causes come from reading.

**Result: five defects. None lost a write or gave a wrong outcome.** Two need a wrong clock, and three make a documented procedure fail.

The scripts are in `e2e/cases/operator/`. Run one as `BASE_PORT=n python3 -B CASE.py BINARY [--control]`. Each docstring names its other variables.

## Finds

| Script | What happens | Cause | Runs; 67b5aa4f; control |
|---|---|---|---|
| `wrong_clock_ends_retention.py` | The metadata leader's wall clock steps two hours ahead. A resize's retired groups are deleted at once, and a cursor gets 410 after 19 s of a retention of 1 h. | `isRetentionOver` compares one node's wall clock with `RetiredAt`. | 3 of 3; 1 of 1; 0 of 2 |
| `upgrade_halts_during_retention.py` | The documented rolling upgrade cannot start while retired groups exist, and the way back halts too. The changelog does not say so. | Nodes of 67b5aa4f fail `/readyz?voting=true` for a retired group, and `CheckCanStop` accepts that answer. | 2 of 2; not applicable; 0 of 1 |
| `finalization_refuses_upgraded_node.py` | Directly after that loop and its `status --wait`, `finalize-upgrade` names the last node as not upgraded. A run 5 s later works. | `proposeNextRequest` waits for new reports only if the change has no error. | 3 of 4; not applicable; 0 of 2 |
| `stopped_writes_fail_checks.py` | After `stop-writes`, `--can-stop` refuses with "no reachable leader". `recover-quorum` fails at its timeout, although reads and `backup` work again. | Both need the checkout probes, which fail while writes are stopped. | 2 of 2; 1 of 1; 0 of 2 |
| `wrong_clock_blocks_replacements.py` | Two replacements begin while that leader's clock is 400 days ahead. With all clocks stepped to two hours after the correction, the hourly limit still blocks a third. | `checkLimits` counts every future `Binding.Time` as recent. | 2 of 2; 1 of 1; 0 of 1 |

The first did not show in two runs whose consumer was reading at that moment. Probably the same node then renews the retention by its own clock.

`clock_library.py` gives one process a wrong wall clock through its private copy of the vDSO. It changes neither the binary nor the machine's clock.

## What held

The model of `history_checker.py` predicted every answer in the first four rows.

| Script | Coverage |
|---|---|
| `overlapping_operations.py` | Five sequences that run two procedures at once, with commands and nodes of both releases: rolls, finalization, rotations, replacements, damaged sstables, resizes, backups and stopped writes. One had API TLS, and ended at the second find. Some resizes were refused because a node was restarting. |
| `wrong_clock_sequences.py` | Seven sequences of eight steps with two changing wrong clocks per set, of up to 400 days. In three, all clocks also stepped by up to 30 minutes. |
| `rollback_sequences.py` | Six sequences of returns to copies, also from before `finalize-upgrade`, and of both ways out of `rolled_back` that keep the writes. |
| `mixed_release_sequences.py` | Two sequences. |
| `extreme_values_through_operations.py` | Two sequences with names, carts and amounts at the API's limits. All lists and the sampled replays were equal across upgrades, resizes, restores and salvages. |

These passed with scripts that were not kept, once each unless stated:

- With API TLS: the refusal of a restore beside its running source, and a move. Twice, a retired machine's addresses under a new name, with edited addresses, rotations and power failures.
- An upgrade of a cluster whose time stood an hour ahead, then a resize and a reboot.
- `check` through three resizes, beside restarts with clocks from 1970 to 2087.
- A sale of 1,500 carts/s on both releases, through two resizes, restarts, empty disks and slow nodes.
- Growth, shrinking and deletion on each release, with rolls in both directions between them.

## Untried leads

- A resize ends the report `time_set_back` of a replaced group before its day is over, because no successor inherits `lastSetBack`. This was seen once, without a control.
- A clock that was ahead in an abandoned history leaves a later `ChangedAt`, with which a returning spare could revert a setting.
- After a return to a copy from before `finalize-upgrade`, a spare with its later disk could activate version 2 beside members of 67b5aa4f.
- An unfinished restore probably fails the checks of the fourth find too.
- Wrong clocks together with a rollback, different `RestoredTerm` values, and a real full disk during `finalize-upgrade`.
