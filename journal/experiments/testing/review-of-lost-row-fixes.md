# Review of the fixes of lost rows and snapshot transfers

An independent tester, a model, ran d9296f06, 07f13a98, 936fa012, 8a13812b and e0b80254 on ten processes, at d5a22298. The scripts are in `e2e/cases/storage`.
Up to five clusters shared three cores of an overloaded machine, so counts mean more than times. No run lost a write or gave a wrong answer.

## Finds

None of them was run on an earlier build. By reading, the first is new, and the others are incomplete fixes.

### A repair during a replay deadlocks the group

A row has an unsaved deferred change, and its earlier value then becomes readable on the peers. At its next change, over 2 s later, `fetchLaterRow` asks for the row as of that deferred change.
Each peer answers that its checkpoint is too old, and such a refusal forbids another deferral. All wait inside an entry, where none can save a checkpoint.
The group answers 503, while `status` shows five healthy members and only repaired problems. A restart of one member ends it.

`repair_during_replay_deadlocks_group.py` makes the block readable on one running node: 3 of 3 runs, and 0 of 2 controls. Doing so in the replay's first second showed nothing, in two runs.
The random test met the same refusals once with nothing mended, after a partial repair from a member whose newer file was bad. Two attempts to script that variant missed.

### A replay opens 20 TLS connections per change of a lost row

No replica leads during a replay, so each asks its four peers for each lost row, on new connections and one after another. It skips that only for a row that it has asked for in the last 2 s.
Once a pass over the lost rows takes longer, every change pays. The [journal](../../bugs/storage/change-of-lost-row-stopped-group.md) states a pause of about 3 s.

| Lost accounts | Purchases | Refused streams, each with a warning in the log | Outage |
|---|---|---|---|
| 150 | 900 | 3,651 at one node | 41 s |
| 300 | 1,200 | 23,415 at five nodes | Over 180 s |
| 3,000 | 12,000 | 8,582 at one node, until it was stopped | Over 94 s |
| Bad blocks without purchases | 1,200 | 0 | 0.2 s |

`replay_opens_connections_per_change.py` has the second and the last row.

### A change of leader still causes a second snapshot

A leader was paused for 1.2 s, 35 MiB into a transfer of over 200 MiB under load. The transfer ended and was installed, and the new leader then sent the whole store again: 7 of 7 rounds.
Without the pause there is one snapshot. The first transfer now runs to its end, so such a recovery moves more bytes than a restart of the transfer did.

The probable cause, by reading: `AttributeToLeader` needs a message from the deposed sender that names the new leader's commit, but followers rarely send each other any.
The script is `leader_change_repeats_snapshot.py`.

## What held

`deferred_changes_under_faults.py` checks every read against the bounds of the recorded history, and the final rows exactly. Its load has checkouts, refunds, deposits, adjustments, holds and patches.

| Case | Runs |
|---|---|
| Busy accounts, SKUs and holds are lost on all five, and one copy returns, beside kills, pauses, reboots or an erased member | 1 each |
| The damage meets running nodes, which restart one by one; no change was deferred | 2 |
| Random bad blocks on each replica | 2 |
| A member is empty or outdated during the replay | 1 each |
| The only intact copy returns on a member that needs a snapshot | 1 |
| A backup waits for the repair, and is restored; a resize is refused | 1 each |
| Dumps with deferred changes and an earlier backup are salvaged | 1 |
| Bad blocks of orders, charges, refunds and SKUs at an upgrade from 47213b0 (`lost_blocks_at_upgrade.py`) | 1 |
| The same while nodes of 67b5aa4f lead: none exits, and sales resume once they are upgraded | 1 |
| Five detached logs are rewritten twice, and 67b5aa4f then starts with the stores (`detached_logs_are_rewritten.py`) | 1 |

## The changed tests

The replacements that were read, of lost rows, the comparison, the detached log and the pulled snapshot, are as strict as their predecessors. Two have gaps:

- `TestLostRowWithAcceptedChangeStopsOnlyItsOwnRequests` rejects only the balance 900 for the lost account, so the outdated 1,000 would pass.
- `TestLaggingFollowerPullsNoAbandonedSnapshot` calls the check itself, and would pass if the node never opened the new kind of stream.

## Not tried

- A given-up disk as the source of a pull, and the rewrite of a diverged or unproven log.
- Damage that starts during a resize, and a store that is kept as `GROUP.replaced-INDEX`.
- `canDeferChange` counts a row once per file of changes, so fewer than 4,096 rows may reach that limit.
- A member that cannot install a snapshot refuses rows for ever, which may keep the others from deferring during a replay.
