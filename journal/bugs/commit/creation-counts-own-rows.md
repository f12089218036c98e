# A bulk creation counted its own rows as existing

**Found by** independent testers of transactions and of the HTTP server (models): after a failover, one request for new names got `"created": 0`.

**Cause.** The gateway resent the call, and reported the count of the second copy.

**Fix.** If two copies may have run, only a count of all rows is reported. Any other becomes 503. **Cost:** the client repeats such a request.

That first refused every creation with existing rows whose commit took over 2 s, the time after which it is resent. A resent copy is now marked, and
so is its response. The first copy's count is reported if that copy had expired before another was sent. A change of leader or a lost message still gives 503.

**Tests.** `TestCreationReportsOnlyCountsThatNoEarlierCopyChanged`, `TestSlowCreationReportsCountOfItsFirstCopyOnly`.
