# A reload crashed the old HAProxy process

**Found by** an independent tester of the clients (a model): `haproxy -sf` dropped the requests in flight. The backtraces show two defects of HAProxy 2.6.12.

| Crash | Trigger | Effect | Fix |
|---|---|---|---|
| `pause_listener`, at every reload | The new process cannot share an abstract socket, and asks the old one to pause | Requests in flight fail | The second hop listens on a loopback TCP address, which both can bind |
| `free_proxy`, in 2 of 50 reloads under load, also with one hop | Apparently a health check's open connection at exit | Only the exit status: every request has finished | None. This version has no option that skips the cleanup. |

**Cost.** TCP instead of a Unix socket between the hops. Not measured.

**Test.** `TestReloadFinishesRequestsInFlight`.
