# `POST /v1/accounts` counted its own rows as existing after a step-down

- **Found by** independent testers of the core and of the clients (models), who tried to break [the first fix](creation-counts-own-rows.md).
- **Symptom:** in a rolling restart, a request with 20 unused names got `{"created": 0, "existing": 20}`.
- **Cause:** a leader that stepped down answered `NotLeader` for a creation whose commit it had proposed. The gateway took that for "not executed", and trusted the count of its next copy.
- **Fix:** such a creation gets `unavailable`, as one of SKUs does.
- **Test:** `TestCreationThatOutlivesLeadershipDoesNotCountItsRowsAsExisting` (sim).
- **Cost:** the client repeats that request.
