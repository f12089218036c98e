# `Upgrade: h2c` got 503 through HAProxy

**Found by** an independent tester of the clients (a model), with Java's default client. **Cause:** HAProxy tried the upgrade on its
HTTP/2 connection to the node. **Fix:** the frontend deletes the header. **Test:** `TestUpgradeHeaderIsIgnored`.

**Cost.** Such a client stays on HTTP/1.1.
