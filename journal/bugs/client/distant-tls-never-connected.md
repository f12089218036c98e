# The Go client never connected with TLS at a round trip of 350 ms

**Found by** an independent tester of the clients (a model), with `go_client_distant_tls.py`. `import` failed after 32 s.

**Cause.** TCP, TLS and the HTTP/2 prefaces take three round trips, and shared one timeout of 1 s that never grew.

**Fix.** The handshakes have their own timeout, plus four times the duration of the connect, so the first dial succeeds. A nearby TCP proxy hides the distance from that measurement,
so each timeout also doubles the next, up to 8 times. The connect's doubles only once: a longer series of SYN segments backs off, and would delay the recovery from a partition.

**Test.** `TestDialsOutlastHandshakeLongerThanDialTimeout`. The case's import takes 3.9 s.

**Cost.** A dial to a paused node, whose kernel still accepts, lasts up to 8 s. Calls leave it as early as before, but a name's next address waits for it if all have failed.
