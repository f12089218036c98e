# A conditional patch never won beside a repricer

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** two independent testers of [the patches' leases](distant-patch-starved.md) (models), which had caused it.

**Symptom.** Beside one client that patched a SKU 20 times a second, `import --update` got 412 for 30 s, and the SKU stayed on sale.
So did `PatchSKU` with a round trip of 60 ms, beside 10 patches a second.

**Cause.** The Go client reads the `ETag`. Its patch then waited for the lease and for a probe, and the holder before it always wrote a new version meanwhile.

**Fix.** A patch with an `ETag` needs no probe, since its condition orders it. It takes the lease from a holder that has lost no race yet.
That holder then asks for a longer lease, which nothing preempts.

**Failed attempt.** After a 412, the lease waited 100 ms for the retry. A retry takes two round trips, so that helped only nearby clients.

**Rejected.** Conditional patches without a lease: a repricer that uses the Go client would then starve a distant patch again.

**Tests.** `TestLeasesServeOnePatchOfEachSKUAtATime`, `TestConditionalPatchDoesNotWaitForItsClient`.

**Cost.** A preempted patch makes a second attempt. As in the second release, a conditional patch needs a gap of one round trip between other patches.
