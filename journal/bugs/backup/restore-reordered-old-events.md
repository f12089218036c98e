# A restore still reordered the events of earlier releases

Superseded by [The feed's order is a section of the backup](../../decisions/backup/feed-section.md).

- **Found by** an independent tester of the operator's tools (a model), who tried to break [the first fix](restore-reordered-events.md).
- **Symptom:** after an upgrade and a resize, over half of 60 customers had a purchase before the refund that had allowed it.
- **Cause:** only new commits are logged in the order of their attempts, in which a backup stored all records.
- **Fix:** a full copy first reads the customer and the attempt of each event. It writes a record that the feed has out of order after its predecessor. Repeats need no such scan, since their commits are new. The backup version is now 2, and the chunks of version 1 are not reused.
- **Rejected:** exporting the records through the feed would have made a backup's completeness depend on a derived table. Merging the feed with the records needs unbounded memory in a restored cluster, whose feed has one source group after another.
- **Test:** `TestRestoreKeepsEventsThatAreNotInAttemptOrder`.
- **Cost:** a full backup of a million orders took 3.2, 2.9 and 2.5 s, against 2.7, 2.3 and 2.0 s, in alternating runs on a busy machine. The first backup after the upgrade is a full one.
- **Remaining:** a backup that an earlier release wrote has no record of the order (`e2e/testdata/knownissues/restore_reorders_old_backup.py`, expected to fail). Two events of a customer that are over 262,144 events apart in their group can be ordered by attempt (`TestBackupReordersEventsBeyondWindowAsExpected`).
