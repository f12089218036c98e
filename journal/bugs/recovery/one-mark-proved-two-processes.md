# One mark proved the disks of two processes of a node (N125, U11)

- **Found by** reading, and shown by an independent tester (a model): a node started twice at once, on its data directory and on a copy. Each process joined another quorum, and an acknowledged order read 404.
- **Cause:** both disks reached the mark, so both processes kept the same disk epoch. A process that started later was unproven, got a higher epoch, and so fenced the first.
- **Fix:** a start registers with a shared lock on the marks' directory, and then tests for other holders. If there is one, it revokes the mark and recovers.
- **Rejected:** an exclusive lock, with which a process that hangs on a dead disk would block its successor on a new one.
- **Not covered:** two machines. Their marks are separate, and only the disk epochs fence them.
- **Test:** `TestMarkProvesNoDiskBesideAnotherProcess`.
- **Cost:** two system calls per start.
