# A scheduled backup made an interrupted restore impossible to continue

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** the rerun asked for "the same backup", although the directory had the same chunks.
- **Cause:** each backup drew a new ID.
- **Fix:** a backup with the same parts and chunks keeps the previous ID.
- **Test:** `TestInterruptedRestores`.
- **Cost:** none.
