# A release that named one line ended the whole hold

- **Found by** an independent tester of the core (a model).
- **Cause:** a release and a cancellation never read their bodies, although the API refuses unknown fields.
- **Fix:** a body other than `{}` gets 400.
- **Test:** `TestInvalidRequestsReachNoGroup`.
