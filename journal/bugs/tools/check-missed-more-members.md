# `check` passed four more wrong responses

- **Found by** an independent tester of the operator's tools (a model), who tried to break [the first fix](check-missed-wrong-rows.md).
- **Symptom:** `check` exited 0 behind a proxy that changed an event's own `order_id`, renamed a charge's `amount` to `total`, invented `metadata`, or added a negative `supplied`.
- **Cause:** those members were not decoded, and the comparison added `total` and `amount`.
- **Fix:** each is compared by itself.
- **Test:** `TestCheckRejectsForgedResponses`.
- **Cost:** none.
