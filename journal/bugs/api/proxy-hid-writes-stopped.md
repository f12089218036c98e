# HAProxy turned every `writes_stopped` into `unavailable`

**Found by** a developer (a model) who compared the fixes with the documents of the second release.

**Cause.** The proxy resends after every 503, and [after a resend the outcome is unknown](../backup/writes-stopped-after-stored-copy.md). HAProxy decides on a retry by the status alone.

**Fix.** The proxy adds `Checkoutdb-Resends-503`. A node then sends `writes_stopped` with the status 423, which the first hop changes back. After a resend for another reason, the answer is still `unavailable`.

**A mistake.** The HTTP/1.1 parser ignored the new header, whose name was longer than its buffer for known names.

**Tests.** `TestStoppedWriteAvoids503ForResendingProxy`, `TestStoppedWriteIsUnknownOnlyAfterResend`, `TestHAProxyPassesRefusalsOfNodes`.

**Cost.** One header per request.
