# Plain connections outlived a reload that enabled TLS

**Found by** an independent tester of the operator's tools (a model). **Cause:** only new connections read the setting, so a busy client sent its token unencrypted for good.
**Fix:** the sweep for timeouts, which visits each connection about once a second, shuts them down gracefully. **Test:** `TestReloadThatEnablesTLSEndsPlainConnections`.

**Cost.** Those clients must reconnect with TLS.
