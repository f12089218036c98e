# The timeout of batched checkouts never grew

**Found by** an independent tester of the clients (a model): with `BatchSize` and commits of 0.7 s, most checkouts ended unknown.

**Cause.** A batch took the shortest timeout of its items, and nearly every batch has a first attempt.

**Fix.** It takes the longest. **Cost:** a first attempt can wait as long as a retry beside it. **Test:** `TestBatchHasLongestTimeoutOfItsItems`.
