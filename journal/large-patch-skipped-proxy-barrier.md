# A large abandoned patch overwrote a later one through HAProxy

**Found by** an independent tester of [the fix that caused it](distant-patch-starved.md) (a model).

**Symptom.** Clients sent patches padded to 9,000 bytes to a briefly paused proxy, and closed. 25 of 2,500 overwrote a later, acknowledged patch.

**Cause.** Bodies over 8 KiB skipped [the step in which HAProxy notices a FIN](proxy-passes-abandoned-patch.md), since it cannot resend more than its buffer.

**Fix.** Only a patch with an `ETag` in `If-Match` skips it. Any other of that size gets 413.

**Rejected.** A buffer of over 64 KiB, which every request in progress would pay for.

**Cost.** The proxy refuses unconditional patches of 8 to 64 KiB that a node accepts. Only whitespace makes a valid patch that large.

**Test.** `TestLargeUnconditionalPatchIsRefused`.
