# Review of the fixes of log release, lost rows and leaderless repairs

An independent tester (a model) read 2e502df1, 2b540a10, e59fe375, f9a165b2, 889ea8a7, 08b405ab, 0cb0e5de, cd39cbdd and 63b47658, and tested the unchanged programs of 066dd386
as separate processes, on a heavily loaded machine. The finds are model-labelled. The scripts are in [`e2e/cases/storage`](../../../e2e/cases/storage) and `e2e/cases/operator`.
No acknowledged write was lost, and no API answer was wrong.

## Finds

| Script | What happens | Cause, from reading | Showed; control; 67b5aa4f |
|---|---|---|---|
| `pulled_snapshot_spreads_divergence.py` | A member with an empty disk pulls a snapshot after the leader's push has failed, and then stays out with `diverged_history`. It takes a disk of a given-up history that has just started. | `CheckMember` passes on both sides if the receiver is a prefix of both histories, until the source hears a third member. Before e59fe375, the source needed a leader. | 4 of 123 disk replacements, in 4 of 9 runs; 0 of 53; 1 of 43. The parent of e59fe375: 0 of 116. |
| `blocked_group_stops_rebooted_set.py` | After a power failure of the order nodes, one order group that waits for a lost row stops all sales. The known issue `lost-row-stops-group` names only that group. | The other groups stay `unconfirmed` until the blocked one confirms them. | 3 of 3 runs; 0 of 2; 1 of 1 |
| `import_drops_dated_sales.py` | N110 remains. A sale under `sale_price_effective_date`, `Sale date`, `SALESTARTDATE` or `Sale price starting` is dropped. `kr` beside `PLN` and `CA$` beside `USD` are one currency. | The patterns need whole words. All currencies without a sign are equal, and a country is compared only between two symbols. | 2 of 2 runs; 0 of 2; 1 of 1, without `PLN` |
| None | **Regression.** `init` refuses three order sets with `inventory_groups = 2` and `order_groups = 2`. | `selectCoordinatorSets` now returns all sets, which raises the minimum. | 1 of 1; not run; 0 of 1 |

## What held

- `rewritten_log_under_faults.py`: 200 acknowledged orders that only rewritten logs had survived SIGKILL of all order nodes, reboots of two or five, and a corrupt rewrite on two.
  Two runs ended with a return to 67b5aa4f, and one with `dump`, `salvage` and `restore`. No log had more than 9 files.
- At 15,000 checkouts/s for 60 s, in batches, the two logs that were read had no rewrite.
- `resize` to the current size under load gave the default groups and a clean audit. Its repetition changed nothing.
- The cases of N155's hold, of the leaderless repair, and the two of 889ea8a7, once each.

| Holds that expire together | Late expiries, in two runs | With 67b5aa4f, alternately |
|---|---|---|
| 60,000 | 0 and 0 | 0 and 0 |
| 200,000 | 0 and 120,100 | 71,362 and 79,640 |

Ten nodes shared four busy cores, so the second row decides nothing.

## Wrong guesses

- A diverged member that has heard any intact one refuses all pulls, so it must have just started. Cutting its links barely helps, because the receiver relays.
- Paced checkpoints seemed able to exceed 22 s at the start of a sale, and so to cause rewrites in plain use.

## Leads without a run

- No fault was timed to fall within a rewrite's write, and no unsynced data was dropped.
- `truncateLog` repeats a release only with a Raft node. A recovering replica whose log ends at its checkpoint is neither released nor rewritten.
- Followers send clock readings from the goroutine that applies entries. Since 0cb0e5de, three that are blocked or down stop the writes of an intact leader.
- A corrupt frame detaches a blocked group, which was seen. That node's log is then kept, although the replica has its store.
- f9a165b2, 0cb0e5de and 63b47658 were only read.
