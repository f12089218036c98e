# The Go client: HTTP/2, routing and one retry loop

## Problem

The first client sent each request over its own HTTP/1.1 connection to a random node, unless it batched. It had three retry
loops (single, batch, queue), a retry budget only for automatic batches, and special cases for clusters of more than ten nodes.
A paused node cost a single request its whole attempt timeout. net/http's HTTP/2 was not tried for the client: a prototype
had measured about 80 µs per request.

All figures are from `bench` on ten vCPUs of an AMD EPYC VM that it shared with the servers, while other jobs kept the
machine's load average between 14 and 190. Steal time was under 1% where it was noted. Differences under 10% are noise.
"Stub" is a server without state that answers after a fixed delay; it was not kept.

## Design

| Choice | Reason |
|---|---|
| One asynchronous `call` for every request; a batch is one attempt of several calls | One place decides about outcomes, health and retries. |
| A sweep every 20 ms, not a timer and a context watcher per attempt | Timeouts of 500 ms need no finer resolution. The sweep also finds stalls. |
| Silence is counted in sweeps | A pause of the client's own process must not condemn a node. |
| Only moves to a healthy node bypass the budget, twice per call | They replace load and add none. A timeout at a leader that answers others is budgeted. |
| The first request waits for the server's SETTINGS | One round trip per connection, and the fallback to HTTP/1.1 loses no request. |
| Paths and keys are HPACK literals without Huffman coding | `hpack.Encoder` would put each into the dynamic table, and evict the token. |
| Pages have their own connection | Otherwise 3 MB precede a checkout's answer. |
| Polling a leader twice a second, not a "forwarded" response header | It needs nothing from the server, and shares the writes of other requests. The header was not built. |

Removed, because a timeout now costs one frame and every retry has a budget: extended attempts, keeping late responses, slow
dials to silent nodes, combined SKU reads, the limit of 32 retried reads, reads through followers, the stretched batch delay
and the worker pool. None of these removals was measured on a large cluster.

The code did not shrink. Package `client` has about 2,270 lines, 1,000 of them the public API, and the connections, now for two
protocols, add 1,290.

## Cost

Ten nodes at 15,000 checkouts/s, single runs of 5 s:

| Client | Generator, µs per checkout | Nodes, cores | p50, ms |
|---|--:|--:|--:|
| HTTP/1.1, random nodes | 68 | 2.7 | 17.9 |
| Only routing | 63 | 1.9 | 16.0 |
| Only HTTP/2 | 35 | 2.3 | 17.9 |
| Both | 26 | 1.9 | 12.7 |

At that rate wake-ups dominate. At 80,000/s the generator takes 15 µs. Against the stub at 300,000/s it takes 13.2 to 13.8 µs
(4 cores; 14 to 18 in three runs that fell behind) and 270 bytes per checkout, with 3 ms of GC pauses in 8 s. **The aim of 10 µs
is missed.** The profile is flat: reading and checking 41%, generating and submitting 24%, writing 15%, reads 9%, scheduling 9%.

| Attempt, three alternating runs at 300,000/s | µs per checkout | Unchanged build | Verdict |
|---|---|---|---|
| Encode frames in the caller, while the request is in its cache | 15.9, 17.1, 15.3 | 13.5, 14.4, 13.8 | Worse: the schedulers fell behind. A wrong guess, from 7% of `memmove` in the profile. |
| Inline buffers, and prefetching the pooled checkout | 15.6, 15.4, 15.7 | 13.3, 16.0, 17.6 | No gain; not kept |
| `GOMAXPROCS` 4 instead of 7 (one run) | 11.0 | 13.5 | The send delay's p99 rose from 11 to 37 ms, and 3 cannot hold the rate. Not kept. |

Two schedulers at 150,000/s each sometimes fell behind by hundreds of milliseconds, so there is one per 90,000/s.

## Combining writes

| Least interval between a busy connection's writes | p50 at 15,000/s, ms | Nodes, cores |
|---|---|---|
| None | 11.3, 11.9, 12.2 | 1.75, 1.98, 1.87 |
| An eighth of the response time | 13.3, 12.8, 12.7 | 1.99, 1.97, 1.87 |
| A quarter | 13.7, 13.3, 13.8 | 2.26, 1.94, 1.93 |
| **A fifth of the response time beyond 10 ms** (later series; none: 14.3, 11.5, 11.9 ms) | 12.8, 11.4, 11.0 | 1.98, 2.10, 1.78 |

The guess that fewer writes would save a small cluster's CPU was wrong on loopback: a node already reads its clients once per
round. The interval only added latency there, so it now starts at a response time of 15 ms. It matters with many leaders. With
90 stubs that answer after 60 ms, one generator at 30,000/s puts 3.4 checkouts into each read of a leader (2.7 with an
eighth), for 6 ms of p50, and uses 0.9 cores. Between machines this is not measured.

## HTTP/1.1 from a cold client

On ten 2-core machines with TLS, a cold client at 15,000/s had a p50 of 647 ms and a p99 of 3.1 s if it routed, and a p99 of 36 ms
to random nodes. The guess was that it dialed thousands of connections. A local reproduction (leader on 2 cores, 6 ms added to each
dial) showed the opposite: 8 dials at a time opened only 350 to 650 connections per second, of about 1,000 needed. Requests then timed
out in the client's own queue, and waited for the retry budget. Random nodes have ten times the dials.

A host now has up to 32 dials while it has fewer connections than Little's law asks for, and 2 beyond that. Alternating runs of 2 s,
at a load average of up to 200:

| Dials at once | p50, ms | p99, ms |
|---|---|---|
| 8, before the changes of this section | 1,999, 721, 565 | 2,621, 2,359, 2,048 |
| 8 | 2,130, 2,490, 590 | 2,654, 3,244, 2,327 |
| 16 | 623, 1,901, 639 | 2,458, 2,490, 2,196 |
| **32** | 1,344, 639, 573 | 2,425, 2,621, 2,130 |
| 64 | 2,654, 778, 1,442 | 2,884, 2,327, 2,556 |

With 32, the leader had 1,071 to 1,276 descriptors after 2 s, against 578 to 749 before. **The latency gain is not shown:** the noise
exceeds it, and in one pair on quieter cores 64 dials were worse than the old client (p99 1,180 against 426 ms), because response times
rose during the handshakes. A handshake costs the server about 0.6 ms, so 500 connections take 0.3 s of a core whatever the policy.
Sessions are now resumed, which omits the signature and its verification, but not the key exchange (42% of the server's handshake).

For high rates, requests are now encoded and swept outside the host's mutex, the usual response is parsed without `net/http`, and the
retry heap holds its keys: reading them from the calls was 16 to 35% of an overloaded generator's CPU. These changes were measured
only together, in four pairs at 85,000/s over HTTP/1.1, at load averages of 60 to 200. Each build won two, and neither held the rate:

| Client | Committed per second | p99, ms | Generator, µs per checkout |
|---|---|---|---|
| Before | 20,880, 85,608, 80,834, 84,911 | 5,374, 430, 381, 238 | 43, 62, 64, 73 |
| After | 35,557, 61,283, 88,812, 78,697 | 4,194, 3,179, 118, 2,327 | 49, 60, 58, 64 |

`GOMAXPROCS=16` did not help (one run: 56,109/s).

## Faults

Ten nodes, 2 ms between zones, 15,000/s; one run each, without errors and with a clean audit.

| Fault | Longest checkout, ms |
|---|--:|
| Order leader killed | 319 |
| Order leader paused; a zone paused | 387; 359 |
| A follower paused, `--random-nodes` | 435 |
| Order leader, payment leader cut off from its peers | 530, 536 |

The last two were probably duplicates, which are not routed and so waited for their attempt timeout. A deposed leader that
answers nothing now counts as unready, and stalled calls leave any node that is not healthy. The two waits were then 292 and 258 ms,
on a build whose nodes also had a new failure detector. On that build, a leader with 80 ms of delay or a fifth of its CPU gave
317 and 298 ms. The machine was too busy to judge the p99 after a fault: it ranged from 28 to 223 ms before one.

With `--random-nodes`, a follower with 80 ms of delay went from 500 checkouts per second to 2 within a second, and back within
a second of healing.

## Audit

Long lists now request the next page while earlier ones are decoded in parallel. That gained little: 2.93 million orders and
1.13 million other rows took 8.4 s, against 9.8 s, on ten vCPUs shared with the nodes. JSON decoding is 62% of the auditor's CPU.
A leader needs 42 ms for a page of 10,000 orders and a cursor is sequential, so three order groups allow at most 700,000 orders/s.
More needs cursors for parts of a group.

To find an authorization that paid twice, the audit sorts 8 bytes per card charge. Sums in buckets cannot show a repetition.

**The limit of dials is 8 again.** On ten 2-core machines with API TLS, a cold routed HTTP/1.1 client at 15,000/s had a p99 of 3.1 s with 8 dials and
20 s with 32 (one run each, on different machines). Neither holds the rate.

## Cache misses, not instructions

At 300,000/s the generator's send delay had a p99 of 8 to 30 ms. The guess was the garbage collector. It is a small part: one
collection of 25 ms every 7 s at 150,000/s, though four times as many with batches, whose responses were copied into new memory.
The flat profile was cache misses. A checkout's state is written by one core, encoded by a second, and read 20 ms later by a third.

These figures are from three vCPUs against a stub on a fourth, which answers after 20 ms. Steal time was 1 to 13%, so only the
counts and differences over 10% mean much. Three alternating runs of 4 s at 150,000/s; each row adds to the previous one:

| Change | µs per checkout | Send delay p99, ms | Allocations per checkout |
|---|---|---|--:|
| None | 12.8, 11.9, 12.9 | 6.9, 86, 7.3 | 4.6 |
| Frames parsed in place; one lock and one prefetch pass per read and per write; a sorted stream table; a mutex for senders alone; sweeps stop at the first young stream | 11.0, 10.3, 10.7 | 8.0, 13.8, 8.2 | 2.5 |
| Inline buffers, the next checkout prefetched, and one schedule that all schedulers share | 9.7, 8.9, 9.3 | 5.1, 3.2, 3.2 | 1.7 |
| The usual answer compared byte for byte | 7.5, 8.6, 8.8 | 1.7, 2.9, 3.7 | 1.7 |
| Pooled blocking calls; a binary search instead of a 128 KiB slot table | 7.7, 8.1, 8.5 | 1.5, 2.8, 3.2 | 1.4 |

The last row gains no time, but halves the allocated bytes. The remaining allocations belong to the reads and the samples.

| Other loads, three runs each | Before: µs; send delay p99, ms | After |
|---|---|---|
| 300,000/s | Needs more than three cores | 6.4, 6.6, 6.4; 2.0, 1.7, 1.8 |
| 250,000/s, `--batch 100` | 10.3, 10.1, 9.9; 60, 31, 26 | 6.8, 6.8, 6.7; 2.4, 4.4, 1.9 |
| 40,000/s to 150 leaders that answer after 50 ms (3 requests per packet) | 28.3, 28.6, 28.4; 11, 7, 7 | 25.0, 25.5, 24.7; 6, 4, 9 |
| 25,000/s over HTTP/1.1 | 48.9, 43.2, 48.3 | 49.5, 47.3, 45.7: no gain |
| 15,000/s to ten real nodes, with TLS | 19.3, 19.5, 19.4 | 15.6, 15.4, 15.0 |

With 150 leaders, 60,000/s takes 1.3 cores, at 4 requests per packet. Two thirds of an HTTP/1.1 request are the kernel's, mostly the write,
which on loopback includes the receiver's work. At 300,000/s the kernel takes 1 µs per checkout, and the reads, which block a goroutine and decode JSON, about as much.

What failed:

- Skipping nested JSON eight bytes at a time gained nothing measurable by itself (10.7, 10.1, 10.9 against 10.3, 10.3, 11.2 µs batched), although its share of the profile fell from 9 to 6%.
- Prefetching `&item.exchange` did nothing: Go checks `item` for nil by loading from it. The pointer itself must be passed.

## A cold HTTP/1.1 client, second attempt

Tuning the dials could not work, since the leader's handshakes are the limit. Two mechanisms were wrong. A call that had queued for 500 ms
failed, waited for the retry budget and rejoined the same queue at its end. And all calls queued for one node while its followers were idle.

Ten real nodes on three vCPUs, 4,000/s for 4 s, with 120 ms added to each handshake in the client; 1 to 16% steal time:

| Change | p50, ms | p99, ms | Retries |
|---|---|---|---|
| None | 475, 1,016, 24 | 1,081, 2,753, 512 | 1,202, 14,980, 0 |
| A queued call times out only if the node answers nothing | 356, 1,163, 463 | 664, 1,504, 713 | 0 |
| New calls also go to a member with a shorter queue | 69, 36, 45 | 377, 430, 549 | 0 |
| **Without the estimate of demand: always 8 dials** | 59, 19, 38 | 459, 287, 393 | 0 |

The estimate was removed. Against a saturated stub it did not limit the connections either (10,600 with it, 10,700 without, and 7,900 with a stricter
variant that was no faster). Without the added delay, at 8,000/s and 12 to 27% steal time, the nine other nodes shared two cores and using followers gained
nothing (p99 524 and 729 ms against 438 and 639). **Separate machines were not measured again.**

## A lost zone

Silence is now detected from `PING` round trips, after 100 ms on a quiet network. Calls at a silent leader still wait up to 240 ms for a successor:
a follower could only forward them to the same node, which would double the backlog of every short stall. So on ten nodes the gain is not in the first
wait, which the election sets, but in a second silent node. The dial to a node without a connection still takes 240 ms to count as silent.

Ten nodes with TLS at 1,500/s, 2 to 9% steal time. A lost zone was paused and its packets dropped for 4 s. It had the leaders.

| Case | Longest checkout, ms | After the return, ms |
|---|---|---|
| Lost, the earlier client | 268, 241, 243 | 157, 102, 87 |
| Lost | 262, 278, 903, 282, 241, 301 | 63, 71, 61, 64, 37, 69 |
| Lost, `--random-nodes` | 297 | 84 |
| Cut off from its peers only | 533 | 274 |
| The same, leaving a follower that answers nothing while the leader does | 317, 295, 270 | 268, 45, 79 |
| Unreachable for the client only | 275 | 67 |

In the run with 903 ms the election alone took 510 ms. The 533 ms were presumably duplicates at cut followers, which acknowledge `PING`: after the change, those
calls moved at 250 to 289 ms. The 268 ms after a return were first attempts at the healthy leader. No leadership moved back in these runs, so connecting
before switching has only a test with fake nodes. With 80 ms of delay or a fifth of its CPU, a leader gave 259 and 277 ms, and a follower 121 and 112 ms.
