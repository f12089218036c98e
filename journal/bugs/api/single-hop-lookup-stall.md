# With `--single-hop`, a paused storefront failed other clients' lookups (N163)

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A storefront was paused with 60 lookups of 500 SKUs in progress, and about 240 of 3,500 lookups of other clients failed.

**Cause.** [A stalled reader blocks a shared HTTP/2 connection](proxy-stalled-reader.md). Only batches took the second hop, whose socket absorbs a long response, but a lookup's can have 100 KB.

**Fix.** Lookups take that hop too. None of 4,736 then failed.

**Cost.** `--single-hop` saves no CPU time on lookups.

**Test.** `TestSingleHopPassesLookupsThroughSecondHop`.
