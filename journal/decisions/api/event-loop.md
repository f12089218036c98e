# An event loop for HTTP

This poller was replaced by the loops of [runtime.md](../performance/runtime.md).

**Problem.** With a goroutine per connection, a request cost the node about 60 µs: 20 in the write, 18 in the scheduler, 17 in fasthttp
and the handler (4 µs with a warm cache), and 6 in two reads. At 100,000/s that was 6.7 of 18 cores, and 150,000/s queued for seconds.

| Option | Result |
|---|---|
| Each connection's fasthttp loop as a coroutine (`iter.Pull`) | One code path, but each request still touches a cold stack and 12 KiB of buffers. Estimated at 13 µs more than the choice; not built. |
| An own HTTP server | A second parser, with chunks, `Expect` and pipelining. Not built. |
| **Workers serve whole, plain requests with fasthttp's parser; everything else goes to `ServeConn` until the connection is idle** | 100,000/s: 18.0 to 15.1 cores, p99 46 to 37 ms. 150,000/s: p99 from 6,600 to 51 ms (single runs). |

Three things make the gain. An idle connection has no goroutine, and a waiting request is one small object. Under load the poller sleeps
between polls, so a client's write wakes nothing. And one poll's requests reach the gateway, and each leader, as one message.

The runtime cannot stop watching a descriptor, so it watches a second epoll instance whose only member is switched off during a pause.
A differential test gives the same bytes to both paths. A review found that a TLS client could hold a worker with one-byte records, and that
the paths validated `Host` differently.

## Other changes of the same period

Three alternating runs each, unless stated.

| Change | Gain |
|---|---|
| This loop, entries paced per node instead of per group, and the first [prefetching](../../experiments/performance/apply-cost.md), together | Nodes' CPU time at 150,000/s from 86-105 to 63 s per run. Pacing per node was not measured alone: its one comparison met a busy host. |
| Profile-guided optimization (`scripts/profile.sh`) | 2.4% of all CPU time. A first build takes about 5 CPU minutes. |
| Polls up to 4 ms and entries up to 5 ms apart instead of 3 and 4, with 7 processors per node instead of 10 (together) | 2 to 5% of the nodes' CPU time, for 2 ms of p50 |
| Compactions pause while L0 is shallow, on two slots instead of three | p99 over 30 s at 300,000/s from 116, 219 and 12,190 ms to 52, 70 and 5,636 ms. Unpaced, all replicas compacted at once after 20 s. |

## What failed

- **Long time slices (`SCHED_BATCH`, 30 ms) or `SCHED_IDLE` for followers and checkpoints.** p99 at 135,000/s was 87 ms without, 88 and 112 ms
  with. The nodes' 7 cores of run-queue wait are the time that an idle virtual CPU takes to wake, not preemption. About 7 of the 32 vCPUs stay
  idle even in overload.
- **Blaming the nodes for a load generator's first half second.** A generator that starts with 1,000 connections and needs 4,000 falls
  behind even against a stateless server that answers in 20 ms.
- **Four times the admission base, for a step from idle to 300,000/s.** The first second's p99 stayed at 440 ms, with 75,000 retries. Reverted.

## A lost wake-up

One end-to-end test hung for six minutes on a healthy, idle cluster, and continued when `status` connected to the node. After a pause, `Wait` polled and
then opened the gate. Linux signals that change only if the gate does not still list an earlier event, so input between the two calls
woke nothing until the next event. Under load that comes within a millisecond, which hid the fault. `Wait` now polls again after opening.
`TestInputRightAfterPauseEndsWait` hit the window within 260 rounds in three of three runs. It was removed with that poller.
