# Peer connections in the event loop

This replaces the goroutine design of `transport.md`. The machine is a shared 32-vCPU VM that ran other tests meanwhile
(load average 25 to 100), so counts decide and times only indicate.

## Problem

Each connection had a reader goroutine, which made two reads per message and then woke an actor. A monitor goroutine ticked
every 20 ms, pongs had a timer, and the zone delay had a third goroutine. Repairs had a branch for clusters above 16 nodes,
an overload detector and more than 20 time constants.

The floor is one write, one packet, one wake-up and one read for all messages of an iteration to one peer.

## Result

`go test -run '^$' -bench Rounds ./internal/network/transport`: a leader sends 8,000 bytes to four followers and waits for all.

| Count | Value |
|---|---|
| TCP packets per message, bare acknowledgements included | 1.000 to 1.001 |
| Allocations per message, both ends | 3, one of them the payload |
| Ten nodes at 15,000 checkouts/s | 21,000 messages in 6,100 writes per second |
| Their CPU | About 7% in this package and crypto/tls, 11% in `sendto` and 1.6% in `recvfrom`, clients included |

What remains is the kernel's cost per write, so only fewer rounds gain more. A slab for received payloads could save at most
the 2% of `parseFrames`, and a retained log entry would pin it.

## Failure detection

| Option | Result |
|---|---|
| Pongs on a timer, as before | The last message of each exchange costs another write and wake-up. |
| Any input proves the link | Misses a cut in one direction. |
| Both ends ping with every message | An answer's ping is never answered, so every sparse exchange times out. |
| **One end pings with its message; the pong waits for a message back; a timeout asks for it** | Chosen. |

The first three were rejected on paper. A pong returns the ping's timestamp plus the time for which it waited. Without that
correction, one-way traffic would measure the timeout itself, and the timeout would grow to its limit.

There is one timeout, from the shared estimator and at least 30 ms. The first expiry asks for a pong, and later ones probe
relays and dial. Silence is the sum of expired timeouts, not elapsed time, so a pause of the process counts once. That
replaced the overload detector. Two token buckets of 100 repairs a second, for links between replicas and for those of
gateways, replaced the branch on the cluster's size.

`go test -v -run '^$' -bench Recovery -benchtime 1x ./internal/network/transport`, ten trials, mean and maximum in ms:

| Time to the first delivered message | Before | Now |
|---|---|---|
| Link cut by `SetFaults`, relay available | 87, 95 | 67, 81 |
| Link cut by nftables, relay available | 84, 94 | 64, 73 |
| Partition healed, no relay (2 s before, 3 s now) | 32, 71 | 8, 24 |
| Peer restarted | 37, 69 | 44, 66 |

After a partition the result is better than the 60 ms between dials, presumably because the kernel retransmits the SYNs of
the earlier dials, which now stay open for 5 s.

## Packet loss

`-bench PacketLoss`: 500 round trips on one link whose packets nftables drops in both directions, one run each. p99 and maximum in ms:

| Socket options | 3% | 10% |
|---|---|---|
| None | 41, 242 | 215, 955 |
| **`TCP_RTO_MIN_US` of 20 ms, linear timeouts** | 30, 33 | 57, 90 |
| The same with Reno instead of BBR | 32, 35 | 44, 121 |

Without the options, p99 at 3% is far below 200 ms because the ping after a timeout acts as a tail loss probe. That is what
kernels before 6.15 get. BBR's pacing timers were expected to cost CPU, but Reno measured the same, so the system's choice stays.

## The zone delay

A real network delays without waking anyone. The emulation must wake one end once more.

| Option | Context switches per round, three alternating runs |
|---|---|
| Half the round trip at each sender | 14.3, 16.0, 14.4 |
| **The whole round trip from the first zone, none toward it, half between the others** | 10.8, 10.9, 10.7 |
| At the receiver | Not built: one wake-up per follower instead of one per leader. |

The chosen delays equal the symmetric ones with the first zone's clocks shifted by 1 ms, so every cycle of messages takes the
same time (`TestEveryCycleTakesHalfARoundTripPerZoneCrossing`). Delaying only from earlier to later zones looks simpler, but
gives the cycle c, b, a, c 2 ms instead of 3. The delay starts at the end of the iteration, when the kernel would get the
bytes, and now covers pings too.

## What failed

- **Three of ten recovery trials took 150 to 490 ms.** This looked like the busy machine, but they were always the last three.
  A waiting Loop keeps its processor, and the benchmark had left those of earlier trials running until none was free.
- **A connection storm** of 60 nodes on one core, each sending to every other, dropped 0 and 17 of 3,540 messages, with 2,400 to
  2,600 handshakes for 1,770 pairs. Before: 0 to 14, and 3,300 to 3,800. The cause of the 17 was not traced.
- **A third of a loaded node's context switches are the runtime's:** its monitor thread, and the preemption of the Loop every
  10 ms. `runtime.goyield` before each wait removed 29, 7 and 7% of all switches in three alternating runs, with CPU time within
  the noise. It needs `go:linkname`, and was not adopted here.
