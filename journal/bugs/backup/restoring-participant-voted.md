# A participant voted while it was being restored

- **Found by** an independent tester (a model).
- **Symptom:** a deposit committed at a payment group whose restore had begun, through an order group that was still serving, as after an interrupted start of `restore`.
- **Cause:** a group refused requests during a restore, but prepares arrive in streams. It voted on incomplete rows, which the restore could also overwrite.
- **Fix:** such a group votes `Contended`, which stores nothing. The write gets 503 at its deadline.
- **Test:** `TestRestoringParticipantDoesNotVote` (sim).
- **Cost:** none.
