# A replacement that never ended made `resize` refuse for good (N157)

- **Found by** two independent testers (models): the spare of a freed node died before its first report.
- **Cause:** only that machine's report ended the operation, also after its set's groups were deleted.
- **Fix:** an operation ends with its replica set.
- **Test:** `TestReplacementEndsWithItsReplicaSet`.
