# Peer transport

The goroutines and timers below were later replaced: see `transport-event-loop.md`.

## Problem

On the test machine (32-vCPU AMD EPYC VM) an unbatched message costs tens of microseconds in wake-ups and system
calls, and a batched one about one. The transport must also get past a cut link in under 200 ms without mistaking
a slow peer for a failed one.

## CPU and latency

`go test -run '^$' -bench Paced -benchtime 1000x ./internal/network/transport`, 6 cores, three alternating runs. One node
sends 1,000 bytes to each of four peers per interval. CPU is per message, for both ends and the pacing timer.
Latency is the mean from `Send` to `Deliver`, minus `ZoneDelay`. Each row changes one thing.

| CPU µs / latency µs | No delay, every 2 ms | No delay, every 0.3 ms | 1 ms delay, every 2 ms | 1 ms delay, every 0.3 ms |
|---|---|---|---|---|
| Chosen design | 92-114 / 128-161 | 67-75 / 110-123 | 93-118 / 164-223 | 80-87 / 181-192 |
| A goroutine started for each write | 150-172 / 153-173 | 102-114 / 116-130 | 135-168 / 181-231 | 123-126 / 213-215 |
| `Syscall` instead of `RawSyscall` | 135-143 / 143-150 | 84-101 / 106-125 | 142-186 / 195-270 | 109-116 / 223-238 |
| Go timer instead of timerfd | not used | not used | 121-140 / 260-336 | 75-90 / 156-243 |

- **Writing from `Send`** saves about 35% of the CPU. crypto/tls writes into memory, and one non-blocking `write`
  carries all records. A goroutine takes over only after a short write or above 256 KiB.
- **`RawSyscall`** saves 20-35%, presumably because `Syscall` wakes the runtime's monitor thread after idle periods.
- **The delay overshoots by about 0.04-0.07 ms** (1 ms columns minus no-delay columns). The Go timer is about
  0.1 ms worse with sparse traffic and no worse with dense traffic, a smaller gap than expected. One millisecond
  is a whole poller timeout, so this benchmark is probably near its best case.
- **Batches** (`-bench Batched`, 64 messages, both ends): 1.3 µs for 100 bytes and 64-73 µs for 20,000 bytes with
  the benchmark's tiny heap; 0.67 and 44 µs with `GOGC=off GOMEMLIMIT=500MiB`. The large case is 37% AES-GCM, 27%
  system calls and 8% copying.
- Each received payload is one allocation. A shared slab was not tried: a retained payload would pin it.
- Readers borrow their 256 KiB buffer only after the socket is readable. An idle connection costs each end one
  blocked goroutine, 12 KB of heap and 7-14 KB of stack.
- Skipping the final `read` that returns `EAGAIN` was rejected on paper: when data and FIN arrive together, the
  edge-triggered poller would never report the EOF that triggers failover.

The cost of an unbatched message is still wake-ups, so the remaining gain is in callers sending fewer batches.

## Failure detection

Only a pong proves a link: "anything received" misses a cut in one direction. Pings and pongs share writes with
messages, at most every 20 ms, and stop 2 s after the last traffic.

A silent connection is replaced after 200 ms only if `TCP_INFO` shows retransmissions. A slow process's kernel
still acknowledges data, so it causes no handshake until 2 s of silence. TCP connects overlap every 70 ms; only
one proceeds to TLS. Both ends rank connections by (generation, dialer), and the loser is drained with a close
frame in each direction, so replacement loses nothing and is never mistaken for a crash.

`go test -v -run '^$' -bench Recovery -benchtime 1x ./internal/network/transport`, 10 trials each, two runs:

| Time to the first delivered message | Mean ms | Maximum ms |
|---|---|---|
| Link cut by `SetFaults`, relay available | 86-88 | 95 |
| Link cut by nftables, relay available | 82-85 | 94 |
| 2 s partition healed, no relay | 31-33 | 71 |
| Peer restarted | 37-38 | 69 |

A node that receives a relayed message adopts that relay at once, so the response does not wait for a second
detection. Messages written to the cut link before detection are not resent; callers retry.

## What failed

- **Connection storm.** 60 nodes in one process on one core, each sending one message to every other. The first
  version dropped 2,913 of 3,540 messages: the 1 s queue timeout expired before the dialing goroutines ran. The
  monitor now treats a tick that is 200 ms late as local overload and suspends that timeout. Measuring lateness
  from the monitor's own wake-up still dropped 0, 18 and 178; measuring from the first `Send` dropped 0, 0 and 14.
  The cause of those 14 was not found. The 1,770 pairs took 3,300-3,800 handshakes, since both ends dial at once.
- **Rejected dialers.** The acceptor replied to an invalid hello so that the dialer could name the mismatch. A
  dialer with the wrong certificate name saw nothing wrong in the reply, used the connection and lost its queue.
  The reply now has a `Rejected` flag.
- **Socket filters for partition tests.** The test machine's kernel does not support `SO_ATTACH_FILTER` on TCP
  sockets, or netem. The test uses nftables in a private network namespace and is skipped without one.

Not measured: 1,000 nodes, real networks, and the portable fallback, which is only compiled.
