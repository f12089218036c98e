# An accepted loss omitted the restored writes

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

- **Found by** an independent tester of the fixes for accepted losses (a model).
- **Symptom:** a restored cluster's payment disks were emptied, or returned to copies from before the restore. After `trust-disk`, a restored order's authorization paid again, and `audit` omitted a restored deposit.
- **Cause:** the range of lost attempts began after the restored ones. Tallies do not count those, so equal tallies recorded no loss at all.
- **Fix:** a participant that lacks the restore has lost every attempt, whatever the tallies.
- **Test:** `TestAcceptedLossIncludesRestoredWrites`.
- **Cost:** none. The counts of such an `accepted_loss` still omit restored commits.
