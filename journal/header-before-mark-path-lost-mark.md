# A full disk loses its mark if its log header is written before `mark-path`

**Found by** an independent tester of the recovery fixes (a model), on real processes. It is the case that [an earlier fix](full-disk-lost-previous-mark.md) left.

**Symptom.** A node with a full disk started with another `--run-dir`. Its log header got space, and the node stopped before it had saved `mark-path`. It started, still full, with the first
run directory. Its old disk then counted as undamaged, so three old disks served without a reboot, in 4 of 4 runs. No write was lost, because the other two members had it.
With `mark-path` saved before the stop, the old disk was detected in 2 of 2 runs.

**Cause.** `recoverLog` and `writeMark` remove the previous run directory's mark once the header is written, although `mark-path` still names that directory. The next start never looks in the second one.

**Open.** No fix was tried, for lack of time to test one. Keeping the previous mark is no fix, because it would hide the loss of later writes. Two are left to try:

- Replace the previous mark with the path of the new run directory, which needs no space on the data volume, and follow that path at the start.
- Write no header until `mark-path` is saved. The log would then be unwritable for longer, and a log that cannot defer its header could not start meanwhile.

**Test.** `TestHeaderBeforeMarkPathLosesMarkAsExpected` (an expected failure). It does not show the bug if the last start on the full disk is given the second run directory as the previous one.
