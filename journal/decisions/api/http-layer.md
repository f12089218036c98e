# The HTTP layer

**Problem.** At 300,000 batched checkouts/s, each microsecond per checkout in this layer costs 0.3 cores, and reflective JSON
libraries take 2 to 7 µs. The target was about 1 µs for decoding, encoding the internal request and rendering the response.

All figures: AMD EPYC VM, `GOMAXPROCS=4`, three runs each, on a machine with a load average of 40 to 60 from other work.

## Decoder

One checkout of 125 bytes (`go test -bench . ./internal/api/decode`). The options ran alternately.

| Option | ns | Allocations |
|---|---|---|
| Own scanner, first version: scan each member name, then compare it | 494, 499, 505 | 0 |
| jsontext, tokens only, with its duplicate check | 652, 685, 705 | 0 |
| jsontext with conversion, but without duplicate, unknown-field or range checks (not committed) | 797, 816, 855 | 0 |
| **Own scanner: compare `"name":` in place, and scan only if that fails** | 363, 441, 443 | 0 |

The first version gained only 1.6x, below the 2x that would justify its code; half of its time went into member
names. The final one has 1.8x to 2.2x over a jsontext decoder that checks less. It stays small by handling only plain ASCII
strings, integers and literals: jsontext unescapes every other string, skips an invalid batch item and delimits the value
that an error quotes. Two fuzz tests compare it with the library.

A unit test, not the fuzzers, found its one bug: `start, isNegative := d.offset, d.consume('-')` read the offset after the
call, so the error for `-7` said "got 7". The fuzzers compare acceptance and values, not messages.

## Whole request

From the socket's bytes to the backend and back, without system calls, before the last decoder change
(`go test -bench . ./internal/api`):

| Request | µs | Allocations |
|---|---|---|
| Batch of 100 | 85, 97, 105 | 1 |
| One checkout | 4.1, 4.4, 4.7 | 1 |

Of a single checkout, 39% is this package's handler, 9% its two read deadlines, 11% the benchmark's own check, and the rest
fasthttp. The allocation is an `io.LimitReader` in fasthttp's draining of the body stream. With system calls and wake-ups a fasthttp
request costs 25 to 40 µs, so nothing here was tuned further.

## Choices that follow from fasthttp's source

| Default | Problem | Choice |
|---|---|---|
| The body is read before the handler runs | 8 MiB buffered for a request without a token; no bound on the sum | `StreamRequestBody`: the handler authenticates, sheds, reserves bytes from a budget, and then reads |
| A connection with a large unread body is closed | The reset makes a client that is still writing lose the 413 | Half-close, and discard input for up to 5 s |
| Each connection keeps its largest response buffer | Memory grows with connections times page size | Pooled buffers, released by the `io.Closer` of a user value after the response is written |
| `ReadTimeout` also limits the wait for a connection's first byte | A pool's spare connection is closed, and its next request fails | Deadlines are set in `ConnState` |
| `Concurrency` refuses the newest connection | Idle connections without a token can lock clients out | The listener evicts the oldest connection that never authenticated |
| `Serve` returns after any accept error but a timeout | One EMFILE ends the API | The listener retries |

## Event feed

Reading the groups one after another would take 200 round trips per idle poll with 200 groups, and reading a full page from
each would discard nearly all of it. A page instead reads up to 64 groups at once with an equal share of the limit, and the
cursor stores whose turn is next. This was not measured at that size.

## Status page

A central collector would need an election, and gossip would run when nobody watches. The node that serves the page polls
the others when the browser asks. Nodes whose last poll failed use a separate semaphore: otherwise 400 unreachable nodes, at
1 s each and 64 at a time, would delay the reachable ones by 6 s.
