# The TypeScript client dropped response bodies over TLS

- **Found by** an independent tester of the clients (a model), with 40 concurrent shoppers and no fault. 67b5aa4f has it too.
- **Symptom:** 7 to 38% of the bodies were missing. Errors had the code `invalid_response` instead of their own, so a consumer missed `cursor_invalidated`. Successes were sent again, and returned as replays. No write was lost or repeated.
- **Cause:** the client collected data only after the event `response`. Node.js defers that event, and over TLS can emit `data` first. The tests used TLS only for single calls.
- **Fix:** the body is collected from the start.
- **Test:** "a body is kept whose first chunk is emitted before the headers" forces that order. `typescript_drops_body_over_tls.py` shows it on real processes.
