# The first backup after the upgrade invalidated an interrupted restore

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** a restore of the earlier release could not continue after a scheduled backup of unchanged data.
- **Cause:** [the new full copy](restore-reordered-old-events.md) merged the chunks of earlier repeats, so the backup got another ID.
- **Fix:** a part that is copied anew keeps its old chunks if they have the same items in the same order.
- **Test:** `TestUpgradeKeepsIdentityOfUnchangedBackup`.
- **Cost:** such a part's files are read once more.
- **Remaining:** if the copy corrects the order of events or fills a hole, it is another backup, and the restore must start again on an erased cluster.
