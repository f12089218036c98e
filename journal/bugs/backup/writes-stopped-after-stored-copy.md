# A stored write was answered `writes_stopped`

- **Found by** two independent testers (models).
- **Symptom:** `writes_stopped` means that nothing was stored, but another copy of the same request had been stored, or was stored after `resume-writes`.

| Cause | Fix |
|---|---|
| The gateway passed on the refusal of any one of its copies. | It waits for the others, and answers `unavailable` unless all were refused. |
| A relay's timeout counted as a refusal, although the relay had forwarded the copy. | It counts as a copy that may be executed. |
| A deposed leader refused from its old state. | The refusal of a keyed write waits for the same confirmation as a read. |
| HAProxy passed on the answer to its last copy, also within a batch. | Nodes mark such a response with a header, and the proxy replaces it after any resend. |

The Go client was suspected too. It retries every 503 and then returns `ErrOutcomeUnknown`, so it needed no change.

- **Tests:** `TestResentWriteIsNotRefusedAfterItsFirstCopyApplied`, `TestWriteIsRefusedOnlyOnceAllItsCopiesAre`, `TestDeposedLeaderDoesNotRefuseStoredWrite` (sim), `TestStoppedWritesSayNothingAboutEarlierCopies`, `TestStoppedWritesAreMarkedForProxies`.
- **Cost:** a refusal takes a round of the log, or 5 s if a copy was lost. HAProxy's clients saw only `unavailable` until [a later fix](../api/proxy-hid-writes-stopped.md).
