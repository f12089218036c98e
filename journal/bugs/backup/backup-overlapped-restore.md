# A backup that overlapped a restore left holes in all later backups

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** a scheduled backup of the new cluster started just before `restore`, and succeeded with a part of the rows. Later backups into that directory also succeeded, with 1,921 of 4,000 orders.
- **Cause:** `backup` looked for a restore only at its start. A restore inserts attempts out of order, and a repeat continues after the last one that it has copied.
- **Fix:** before it commits its manifest, `backup` requires that no group has started a restore. A directory that an earlier release wrote is copied anew, which repairs one with holes.
- **Test:** `TestInterruptedRestores`.
- **Cost:** one more request per group. The first backup after the upgrade reads everything.
