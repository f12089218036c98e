# A conditional patch never won beside a repricer

**Found by** an independent tester of [the patches' leases](distant-patch-starved.md) (a model), which had caused it.

**Symptom.** Beside one client that patched a SKU 20 times a second, `import --update` got 412 for 30 s, and the SKU stayed on sale.

**Cause.** The Go client reads the `ETag`, and its patch then waits for the lease. The holder before it always wrote a new version meanwhile.

**Fix.** After a failed condition, the lease waits 100 ms for a new request, which goes before the waiters. That happens once per turn.

**Rejected.** Conditional patches without a lease: a repricer that uses the Go client would then starve a distant patch again.

**Test.** `TestLeasesServeOnePatchOfEachSKUAtATime`.

**Cost.** A 412 without a retry delays the SKU's waiting patches by 100 ms.
