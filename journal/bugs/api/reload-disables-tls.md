# A reload disabled TLS on the bound address

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** after an edit of `api_address` to loopback and SIGHUP, the old listener served plain HTTP.
- **Cause:** `Reload` decided on TLS from the new address, but the listener does not move.
- **Fix:** a reload selects plain HTTP only if the bound address permits it too.
- **Test:** `TestReloadKeepsTLSOnBoundAddress`. The tester's script was not rerun.
- **Cost and limits:** the opposite edit still enables TLS on a loopback listener. Open plain connections are [now ended](plain-connections-after-tls.md) by a reload that enables TLS.
