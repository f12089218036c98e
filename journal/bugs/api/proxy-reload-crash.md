# A reload crashed the old HAProxy process

**Found by** an independent tester of the clients (a model): `haproxy -sf` dropped the requests in flight. The backtraces show two defects of HAProxy 2.6.12.

| Crash | Trigger | Effect | Fix |
|---|---|---|---|
| `pause_listener`, at every reload | The new process cannot share an abstract socket, and asks the old one to pause | Requests in flight fail | The second hop listens on a loopback TCP address, which both can bind |
| `free_proxy`, in 2 of 50 reloads under load, also with one hop | A server connection that is open at exit, apparently a health check's | Only the exit status: every request has finished | None. This version has no option that skips the cleanup. |

**The second crash.** A core dump shows `free_proxy` closing a connection, and `_fd_delete_orphan` then faulting on the thread's list of pending updates.
That matches HAProxy's [crash report for 2.6.12](https://github.com/haproxy/haproxy/issues/2114), and "fd: always remove late updates when freeing fd_updt[]" in the changelog
of 2.6.14. No later version was available to confirm it.

**Rejected.** With `nbthread 1`, none of 332 reloads crashed, against 2 of 180. That is weak evidence, and would limit the proxy to one core for the sake of an exit status.
Without health checks, it could not route to leaders.

**Cost.** TCP instead of a Unix socket between the hops. Not measured.

**Test.** `TestReloadFinishesRequestsInFlight`.
