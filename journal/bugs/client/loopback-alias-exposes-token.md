# A loopback alias exposed the token

- **Found by** an independent tester of the clients (a model).
- **Symptom:** with an `http` endpoint whose name resolves to loopback, the Go client sent its token unencrypted to TLS nodes.
- **Cause:** `getScheme` recognized loopback by the text of the address.
- **Fix:** it also uses the remote address of the endpoint's connections.
- **Test:** `TestLoopbackAliasDoesNotExposeTheToken`. The tester's script was not rerun.
- **Cost and limits:** with `api_tls = false`, such a client cannot reach nodes of other host names directly, as with `localhost`.
