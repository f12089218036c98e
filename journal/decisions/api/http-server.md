# HTTP/1.1 and HTTP/2 in the event loops

**Problem.** fasthttp has no HTTP/2, and net/http's cost 79 µs per request in a prototype. Both block on a socket, which a loop cannot.
The release therefore had two servers: workers for whole requests, and fasthttp for the rest. fasthttp also ran the body of a
request with `Transfer-Encoding: identity` as a second request, and merged trailers into the headers.

Figures are from a 32-vCPU VM with a load average of 15 to 50 from other work, without PGO. Microbenchmarks there vary by up to 50%.

## Design

`http1` and `http2` are state machines without I/O behind `protocol.Session`. The handler sees a head before its body, so
401, 413 and 429 cost no buffer, and a body that arrives in one piece is decoded where it lies.

| Part | Options | Choice |
|---|---|---|
| HPACK decoder | `x/net/http2/hpack`: 1,277 ns and 2 allocations per checkout. Own: 576 ns and none, including validation. | Own. Its static table and Huffman codes come from the library at start-up, and long codes fall back to it. |
| HPACK encoder | The library's, with maps for each connection (not measured); a list of the newest entries | The list needs no eviction, because indexes count from the newest entry. |
| Floods | A limit on RST_STREAM, as many servers have since "rapid reset" | None: a client resets every stream in a failover. One leaky bucket counts all frames, and requests and content pay into it. |
| Slow clients | A limit for each kind of buffer | One sum per loop. Above it, the connections that hold the most are closed. |
| A half-closed client | Serve it, as the release did; cancel | Both. At first a FIN cancelled, as in net/http, and such clients could get 503; the test passed because its backend ignored cancellation. Now a FIN makes the server send `HTTP/1.1 ` early. A closed socket answers with a reset, which cancels one round trip later. |
| Pipelining | Run requests concurrently | One at a time, since few of the API's requests are safe. |

## Cost

The API's share of CPU profiles of a cluster, per request over HTTP/2, without system calls. Runs alternated.

| Change | Request, µs | Response, µs |
|---|---|---|
| Before, at 100,000/s | 2.81, 2.72, 2.52 | 1.99, 1.64, 2.07 |
| Prefetch the next request, stream and response | 2.23, 2.15, 2.35 | 1.12, 1.84, 1.26 |
| That again, at 80,000/s on busier cores | 2.54, 2.75, 3.18 | 1.78, 2.07, 2.40 |
| Streams in a sorted array instead of a map | 2.47, 2.25, 2.68 | 1.43, 1.64, 1.69 |

- `go test -bench . ./internal/api` gave 2.1 to 2.9 µs per checkout and 1.1 to 1.6 µs per 429, without allocation. It hid the main
  cost: its 100 requests stay in the cache, and a real node's thousands do not.
- Counting requests per loop and copying prepared problem documents were within the noise of that one-thread benchmark. The
  first stays because it removes the last memory that two loops write per request.
- With h2load, TLS and a backend that answers after 10 ms, one loop served 243,000, 249,000 and 265,000 checkouts/s, and three
  loops 533,000 and 595,000/s. The whole process used 4.0 to 4.7 µs per checkout. The goal of 3 µs is not met.
- The profile is now flat: Huffman decoding has 8%, and no other function over 5%.
- HTTP/1.1 over TLS takes one `recvfrom` and one `sendto` per request.
- An idle connection without TLS takes 1.2 KB of resident memory with HTTP/1.1, and 1.7 KB with HTTP/2 (15,000 connections).

## Large requests beside shoppers

150 clients send 8 MB batches to ten nodes, and retry 100 ms after a 429. Shoppers send 5,000 checkouts/s. Single runs of 6 s
on shared cores, each row on top of the previous one:

| Change | Shoppers' p99, ms | Peak memory, MiB |
|---|--:|--:|
| Reservations and CPU slots, without the leaders' admission | 8,782 (reads) | 1,473 |
| With admission | 1,376, 1,524 | 774, 829 |
| Read refused bodies slowly; reading them at full speed was 30% of the nodes' CPU | 6,095 | 685 |
| Receive into 64 KiB chunks; one 8 MB allocation took up to 10 ms of a loop | 5,767 | 508 |
| Close refused uploads beyond four per loop | 942, 852 | 986, 1,048 |
| **Submit a batch in consecutive parts of 320 KiB** | 190 | 1,052 |

Slow discarding alone made things worse. The guess was that TCP had run out of memory, but its pressure counter stayed at 0,
and the cause was not found. The stall that remained was an election: a gateway copied 7 MB of calls in one step, and the
leader fell silent. With parts, two of three runs had no election; over HTTP/2 the p99 was 311 ms.

The reservations then went from 256 to 128 MiB. With all ten nodes on ten cores, peak memory was 654 to 821 MiB, but the p99 was
120 to 1,638 ms in six runs, three of them with leader changes. 1,000 readers of the event feed gave a p99 of 89 and 143 ms, at
about 215 MiB. The machine had a load average of up to 110, so a p99 of 100 ms is neither shown nor refuted for a quiet one.

A later run, at a load average of 200, gave the shoppers' reads a p99 of 121 ms beside the feed readers, 143 ms beside 60 batch
clients and 195 ms beside 150, without errors and at up to 783 MiB.

## TLS handshakes

3,000 connections arrive at once at a server on two cores, beside one steady client. Two runs each:

| Handshakes | The client's longest request, ms | All 3,000 served after, s |
|---|---|---|
| A goroutine each | 416, 1,210 | 1.4, 2.0 |
| **Those share a quarter of the cores, at least one** | 316, 181 | 3.7, 2.8 |

A stalled handshake could hold a ClientHello of 64 KiB for a minute, on each of 65,536 connections. Now 2,048 run at once, with
16 KiB of input each. Closing the oldest for each new one was rejected: in a storm of real clients, the oldest has waited longest
for the CPU. The listener instead stops accepting until one ends, or has waited a second in total for its client.

## What the checks found

| Check | Finding |
|---|---|
| Fuzzing, after 2 s | An empty request target panicked. A panic in a parser now ends only its connection. |
| Fuzzing, whole against split input | A malformed line was refused at once or only at the end of the head, depending on the reads. |
| h2spec, 143 of 146 at first | An immediate RST_STREAM after a refusal hid malformed trailers; short bodies are now discarded instead. An invalid preface without TLS got an HTTP/1.1 400; a first line without any HTTP version now closes the connection. |
| Taking an execution trace | It crashed the node: the tracer compares writers, and the adapter was a struct with a map. |
