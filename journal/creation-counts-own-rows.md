# A bulk creation counted its own rows as existing

**Found by** independent testers of transactions and of the HTTP server (models): after a failover, one request for new names got `"created": 0`.

**Cause.** The gateway resent the call, and reported the count of the second copy.

**Fix.** If two copies may have run, only a count of all rows is reported. Any other becomes 503. **Cost:** the client repeats such a request.
A creation with existing rows gets 503 for as long as its commit takes over 2 s, the time after which it is resent.

**Test.** `TestCreationReportsOnlyCountsThatNoEarlierCopyChanged`.
