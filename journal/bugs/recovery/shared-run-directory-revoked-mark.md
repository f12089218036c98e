# A node revoked the live mark of another node

Superseded by [one location for the marks](../../decisions/recovery/one-location-for-marks.md).

**Found by** an independent reviewer of the marks (a model).

**Symptom.** Two nodes shared a `--run-dir`, which was emptied without a reboot. After both had started, the first had no mark. Its next restart left it unverified, so a
bare majority answered 503, and five short logs went unnoticed, so a cancelled key committed.

**Cause.** The first node claimed the directory, which the second one's `mark-path` still named. The second node revoked the mark there as its own previous one,
and the first kept writing to the unlinked file.

**Fix.** A node neither revokes nor inherits a previous mark whose run directory has another `mark-owner`.

**Test.** `TestMarkInPreviousDirectoryOfAnotherOwnerIsKept`.

**Cost.** None.
