# The generator at 600,000 checkouts/s

The aim was 3 to 4 µs per checkout. The server here is a stub: the real HTTP layer on eight loops, which answers after 15 ms and is not kept.
Both shared 16 cores of a crowded machine, with at most 0.2% steal time. One SKU read per ten checkouts, no duplicates; alternating runs of 4 s.

| Change | µs per checkout before | After |
|---|---|---|
| [Reads without goroutines or decoding](../../decisions/client/asynchronous-reads.md), prefetches for writing, an indexed cluster header, connections by group, and the last row | 9.0, 8.3 | 5.9, 5.8 |
| Prefetch the closure of `OnReply`, which is a separate object | 6.3, 5.3 | 6.0, 5.0 |
| A connection with 20 requests per millisecond writes at most once per millisecond or 48 requests (500,000/s, answers after 10 ms; with a ramp, so 17% too low) | 5.2, 4.9, 5.0 | 4.1, 4.7, 4.1 |

The last change gains nothing at 60,000/s, where the schedulers' sleeps already combine requests, and adds 0.4 ms to the median there.

**The aim is missed.** A checkout's 21 cache lines pass through three cores: a scheduler, a writer and a reader. Waiting for prefetches is 13% of the samples, the kernel 17%,
and contended counters about 7%. `GOMAXPROCS=4` gave 4.3 µs, with a send delay p99 of 19 ms. Only one thread that generates, writes and checks would remove
the transfers, and the generator would then no longer measure the Go client as storefronts use it.

## Connections per node

An unrouted client at 36,000 requests/s per node used several connections to each, whose loops all shared one thread. Each has its own writes and wake-ups.
Ten real nodes on 16 crowded cores, a sell-out at 60,000 checkouts/s, alternating runs of 4 s:

| Operations in progress per connection | Generator: µs per checkout | Its reads; writes per second | p50/p99, ms |
|---|---|---|---|
| 512 | 34.0, 32.3 | 22,200, 20,900; 21,000, 21,000 | 33/69, 39/69 |
| **1,024** | 29.5, 27.6 | 12,100, 10,700; 9,700, 9,600 | 29/53, 33/101 |

The second row also had one scheduler per 200,000 requests/s instead of 90,000. By itself that gained 2% against the stub and added 0.1 ms of send delay, so it is not kept.
