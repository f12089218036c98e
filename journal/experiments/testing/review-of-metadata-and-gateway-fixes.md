# Review of the fixes of the metadata group, resizes and gateways

An independent tester, a model, tested 46bbfe51, 11058486, a54d49ef, ec6d27b8, ed35e1fe and 3b68d33c at d5a22298, on real processes.
No run lost confirmed data or gave a wrong answer. The scripts are in `e2e/cases/operator`.

## Finds

| Script | Result | Cause |
|---|---|---|
| `absent_founder_cannot_vote.py` | A member dies at the start of a resize, which ends without it. Two others then die, and it returns on its intact disk: three running members answer 503. If those two return with empty disks, all five wait for `recover-quorum`. The fault model tolerates both. | Its new replica is `raftlog.Empty`, which `classifyDamage` excuses only before the group's first leader. New with 11058486. |
| `running_member_spreads_abandoned_resize.py` | One member of an original set runs through a return to a copy from before a resize. The cluster adopts that resize and reports `rolled_back`, although ed35e1fe was meant to prevent that. The guide forbids this sequence. | From reading: the rebooted set awaits that member and takes its longer log, whose leader publishes the cutover. Corroboration has no part in it. So one later disk is enough for `later-quorum-retires-copy`. |
| `full_disks_beside_replaced_machine.py`, odd seeds | Three members learn of a replacement on full disks while all others are down, and reboot with the old cluster file. The replaced machine leads and commits until the new one returns. `deployment.md` says that it stays refused. | The reboots erase the generations beside the marks. [The fix's entry](../../bugs/recovery/replacement-beside-full-disk.md) accepts that. The script prints the state, and fails only on a wrong answer or a lasting outage. |

The first showed in two of two runs of each variant. It did not with the member killed after the resize, or (first variant) on 67b5aa4f, whose resize waits.
The second showed with o1, o5, p1 and p5, and on 67b5aa4f, but not when the member returned with the others. The third showed in three of three runs, and not with free space.

## What held

| Script | Runs |
|---|---|
| `member_dies_during_resizes.py` | 21 resizes under load, with one member of each set killed, rebooted or erased 0 to 7 s after the start. Two overlapped `finalize-upgrade`. Another was refused for a node that did not answer, as documented; the script now accepts that. |
| `gateway_restarts_under_partitions.py` | 16 reboots each of a gateway and a spare, with one reachable zone or node, or without the first order set. All served. Beside a fault, the gateway took 1.1 to 3.2 s, and the spare at most 0.5 s. |
| `full_disks_beside_replaced_machine.py` | Four sequences of restarts and reboots ended with every write, and with the old machine refused. In a fifth, the new machine needed a snapshot from nodes without its address, as documented; the script now gives them the file. |
| `lost_metadata_stores_after_changes.py` | Three and five lost stores during a resize, after a replacement. With five, `settings` worked after 35 s, and `status` passed meanwhile. An earlier run ended at about 38 s, still without a leader. |
| `paused_submitter_passes_finalization.py` | `finalize-upgrade` named a node that had just been downgraded in all of at least 27 attempts, beside a paused submitter. |
| `resumed_leader_hastens_replacement.py` | In four runs, a resumed zone's old observation did not shorten the wait for a replacement. |
| `mixed_release_sequences.py` | One sequence with 67b5aa4f: a replacement, empty disks, a roll, a reboot, the finalization and a resize. Its first resize was refused for a node that did not answer. |

With `dead_node_timeout=25s` and two restarts of the metadata leader, a spare took over after 27 s.

## Changed tests

| Test | Result |
|---|---|
| `TestGatewayThatStartsWithoutMetadataGroupUsesOtherSets` | **It does not test admission.** `/v1/accounts/absent` is no route, so a gateway answers 404 with all members down. `/v1/customers/absent/account` gets 503 then. |
| `TestStuckMetadataGroupDoesNotKeepLogSegments` | The edit is as strict: without `discardDetachedLog`, it fails before and after 46bbfe51. From 936fa012 on it passes that way, and `TestMetadataGroupRecoversFromLostStores` fails instead. Without the call of `rewriteLog`, it passed before the edit too. |
| `TestRebootedGatewayWithoutDirectoryUsesOnlyAdmittedPeers` | It calls the filter directly, and so does not check that the router uses it. |
| The other four replaced tests | From reading, each is at least as strict. |

## Untried leads

- A rebooted gateway beside a running replaced machine. Only its availability was tested.
- A gateway's admission counts the replies of two replaced machines and one uninformed member as a quorum.
- Two survivors of a set lose their corroboration. A third member that missed a resize then needs another set, or the metadata leader, to learn of it.
- `ZoneStability` messages and heartbeats that waited through a pause count as new. The scripts above did not hit those races.
- A member whose disk was full during `finalize-upgrade` stays at version 1, and so cannot keep a generation in memory.
- a54d49ef was only read, apart from the audits after each resize.
