# A large abandoned patch overwrote a later one through HAProxy

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** an independent tester of [the fix that caused it](distant-patch-starved.md) (a model).

**Symptom.** Clients sent patches padded to 9,000 bytes to a briefly paused proxy, and closed. 25 of 2,500 overwrote a later, acknowledged patch.

**Cause.** Bodies over 8 KiB skipped [the step in which HAProxy notices a FIN](proxy-passes-abandoned-patch.md), since it cannot resend more than its buffer.

**Fix.** Only a patch with an `ETag` in `If-Match` skips it. Any other of that size gets 413.

**Rejected.** A buffer of over 64 KiB, which every request in progress would pay for.

**Cost.** The proxy refuses unconditional patches of 8 to 64 KiB that a node accepts. Only whitespace makes a valid patch that large.

**Test.** `TestLargeUnconditionalPatchIsRefused`.

**Open.** The 413 is a known issue, and `e2e/testdata/knownissues/proxy_refuses_valid_patch.py` is expected to fail. With buffers of 96 KiB, 3,900 waiting requests took 950 MB
of the proxy's memory instead of 437 MB, in one run each.
