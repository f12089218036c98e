# A node's high-water marks have one location per machine

**Problem.** The mark lived in the run directory, which can change. A start found the last mark through a path on its disk, links
between the directories, and their modification times. An empty disk names no directory, so a former disk that returned with its former
run directory went undetected. Marks that a start had not found stayed behind, and flagged intact disks.

This replaces the mechanisms of these entries in `bugs/recovery`: changed-run-directory-on-full-disk, full-disk-lost-previous-mark,
header-before-mark-path-lost-mark, outdated-run-directory-flagged-latest-disk, power-failure-beside-full-btrfs, previous-mark-hid-later-lineage,
repeated-start-forgot-previous-mark, rollback-with-changed-run-directory, shared-run-directory and shared-run-directory-revoked-mark.

## Options

| Option | Result |
|---|---|
| Marks in the run directory; a fixed record names the last one, and any other start ignores its marks | The former disk is unproven but not flagged. It also loses the detection of old copies after a changed run directory. |
| The same, and the start moves the marks from the named directory | Keeps the evidence, but again has two places and an order of writes between them. |
| Marks at a fixed location, without a run directory | Nothing could simulate a reboot, or declare one. |
| One directory per generation | A key rotation would lose the evidence. |
| An exclusive lock for the life of the process | A replacement on the same machine could not start while its predecessor is paused. |
| **Marks and record at a fixed location; a token in the run directory** | Chosen. No mark moves, and the data directory is not involved, so a full disk needs no special case. |

## Design

`/dev/shm/checkoutdb-node-NODE@CLUSTER/` has the marks and `last-start.json`. A start compares that record with itself:

| The last start | Marks |
|---|---|
| Was in another boot, had no run directory, or its token is gone or differs | Removed |
| Had another run directory or generation | Revoked: they can show a loss, and prove nothing |
| Was the same | Kept |

The token is random, so two containers with their own `/dev/shm` and one run directory invalidate each other's marks.
A start that creates a directory removes those that are unlocked and invalid, which bounds what tests and deleted clusters leave.
It trusts a missing token only in `/dev/shm`. The first version removed a stopped node's marks whose run directory was in another mount namespace.
A namespace's number cannot tell the two cases apart, because the kernel reuses it. Other leftovers stay until a reboot.
A log write still costs one `pwrite`. Marks of earlier releases are ignored, so an upgrade counts as a reboot.

`TestEverySequenceOfStartsInOneBoot` runs all 729 sequences of three starts over three kinds of disk, two run directories and none.

## Costs

- A container must keep `/dev/shm` across restarts, as well as its run directory. Otherwise each restart counts as a reboot.
- Two copies of one cluster on one machine share their marks. Tests of one fixture therefore take a lock.
