# Disks that are known to be old never elect a leader

**Problem.** A consistent copy of both databases had to serve with or without a reboot. So five disks that ended before their high-water
marks elected a leader, and its peers judged whether they had returned to a copy too. A peer that had merely rebooted looked the same.
If the peers rebooted before they had seen the old disks, the group served without acknowledged writes. The judgment needed two stored terms,
a query between the databases, and a log command for accusations, and it caused four known outages.

This replaces these entries in `bugs/recovery`: copy-kept-ended-accusation, copy-or-reboot-of-peers, crash-during-restored-start, five-short-logs,
late-member-of-copy-stayed-out, latest-disk-joined-first-election-of-copy, latest-disk-joined-leaderless-copy, latest-disk-joined-unconfirmed-copy,
latest-disks-inherited-rollback, peer-restart-hid-short-logs, reboot-before-copy-was-confirmed and reported-rollback-was-forgotten.

| Option | Result |
|---|---|
| Store the accusation before the peer answers | Not built. The peer can reboot before it has seen anything. |
| Serve only if the marks of both databases show the copy | Not built. It still serves without writes that are known to be missing. |
| **Count an old disk as damaged, as for three or four** | Chosen. It only deletes code. |

The log stores the damage when it opens, before the node sends a message, so no later reboot removes the evidence. The replicas report
`rolled_back` themselves. Their disks stay unchanged, so the latest ones can return in any order.
`TestOldDisksStayRefusedWhateverRebootsNext` got an answer from the old disks before the change.

**Cost.** A copy serves only if at most two marks per replica set show its age, so it needs a reboot before its first start. After a start
without one, the operator must copy it again.

**Limit.** An independent tester (a model) found an order of returns that needs an erasure. Once a lagging member's latest disk leaves only two
disks marked, the group equals one within the fault model and must elect a leader, whose entries that disk then commits. Discarding them
automatically would overwrite a disk with committed entries that its group lacks, so `status` asks for an empty disk
(`TestLaggingLatestDiskThatReturnsFirstNeedsErasureAsExpected`).

A later attempt let the others ignore a known loss on a disk that they and a quorum contradict, since they admit none of its messages. It took three lines, and the four served in that test.
It was dropped, because a latest disk contradicts the old history only if it has *stored* a commit after the fork. In 1 of 18 runs of `TestLatestDisksThatReturnOneAtATimeKeepTheirWrites`, fewer than three had, so the
wait stayed, and rightly: the old history would overwrite such a disk. The issue would have remained, and the runbook's procedure would have served at an unpredictable step.

A third option was judged on paper: an unmarked disk that has seen three marked ones, and has no longer log, would count as old too, so the group would keep waiting. But an intact, lagging member looks the same.
With three old disks and two such members, the return of one latest disk would no longer suffice, although the fault model says so.

**Stored logs.** A disk on which the previous release had verified such a copy, without its peers' confirmation, opens as rolled back.

**A proven loss.** One that a peer had proven used to end when the other database returned to the same copy later. A permanent verdict was rejected here,
because a peer on disks of an abandoned history would disable the latest disks for good. The rolled-back group now [logs the missing position](../../bugs/recovery/proven-rollback-cleared-itself.md), unless its accuser lacks one too.
