# Review of the topology fixes

A model that did not write them tested the fixes of N111, N112, N117, N121, N122, N130, N131, N148, N149, N150, N153 and N160 at e59fe375, on real processes.
No run lost confirmed data or gave a wrong answer. Both finds are regressions that stop operations. The scripts are in `e2e/cases/operator`.

## Finds

| Script | Result | Cause |
|---|---|---|
| `rebooted_member_keeps_deleted_group.py` | A member that loses power soon after a cutover, or in a resize that is then cancelled, and returns after the deletion, keeps the groups. `status` fails and advises `recover-quorum` for them. A freed node never becomes a spare, so a resize onto it is refused. It breaks P161, and the statement in `resize.md` about a node that was down. | A recovering replica applies nothing beyond its checkpoint (commit index 130, applied index 107), and has no peer left to verify it. So `getReplicaHistory` has no cutover ID, and its committed point follows the lineage's last entry. A cancelled target keeps `MayHaveServed`. |
| `feed_consumer_blocks_replacement.py` | While a consumer reads a retired group's feed, no spare replaces a dead member (P170), and a resize stays planned (P158). After a change of the metadata leader `settings` fails too, which is the documented remedy. | `renewRetention` changes the stamp every sixteenth of the retention. Reports are 2 to 3 ticks old, so `startReplacement` and `isKnownToQuorums` never see a quorum with the leader's stamp. |

The first showed with the power loss 1 s (three times) and 5 s after the resize, twice with a cancellation, and twice on freed nodes. It did not show after 40 s, which follows a checkpoint,
with SIGKILL alone, or on 67b5aa4f. The second showed with a retention of 10, 15 and 30 s, in seven runs. It did not show with 60 s, without the consumer, or on 67b5aa4f.

## What held

One run each, with 600 orders and no further load unless stated.

- A reboot of all nodes at the start of a resize, with two erased members in each set.
- One killed and one paused member across the deletion after a resize, and a second resize and deletion that freed them. A third resize used them again.
- A replacement and a deletion while a freed set was down, and a later resize onto that set.
- A resize, a replacement and a deletion with this build and 67b5aa4f mixed, a roll back of three nodes, and a second resize.
- A slow consumer with a retention of 10 s got each event once. Its second resize ended after the consumer had finished.
- The earlier `resize_under_faults.py` with erasures, reboots of all nodes and restarts of the gateway: eight resizes, a cancellation and 35,093 checked steps without a violation.

Two earlier runs of that script reached their time limit before the final check, while the machine's load average passed 400. The first had the same seed, and a resize that
was still unfinished after 150 s of faults; its cause is unknown. The second mixed the builds. One of its resizes took 166 s, and its only violation was N148, in a gateway that ran 67b5aa4f.

A consumer got 410 in a mixed cluster after the roll back of an order node, since 67b5aa4f renews no retention. One member's death at the start of a resize stopped it, which is N158.

## Changed tests

From reading the differences, each is at least as strict as before.

| Test | Change |
|---|---|
| `metadata/golden_test.go` | It clears the new fields in the first version's sample, whose bytes are unchanged. The changed golden line is that of the unreleased second version. |
| `layout/topology_test.go`, `formats/constants_test.go` | They draw one more field, and freeze one more name. |
| `layout/merge_test.go` | Only two timeouts differ. The assertions are the same. |
| `TestLeaderRevokesTokensFromSecondVersionOn` | Added and replaced since the release. Its successor checks the version gate and the merge on five agents, but not that the metadata log commits the hashes. That part is weaker. |
| `sim/disk.go`, `sim/topology.go` | They model the new file and the discarding of a topology, and remove no check. |

## Untried leads

- A gateway or spare discards its topology and restarts if the metadata leader is cut off from the news of a cutover for 4 s.
- A cancelled target is stored and served as `retired` without a cutover until its proof. `GET /v1/topology` showed that; `dump` and 67b5aa4f were not tried on such a file.
- A spare whose first stored topology already has its importing group never creates it. `checkMembers` accepts a report with epoch 0.
- Returns to older disks (N117, N122, N131) and the large cursor (N160) were only read.
