# One admission mechanism

**Problem.** Eleven conditions gave a 429, and each gateway guessed a leader's capacity from its own history
([overload](overload.md)). A step to 300,000/s shed a quarter of its first second, tenfold overload committed 58%, and large requests
counted like small ones.

## Where the queue is

| Option | Assessment |
|---|---|
| A window and a queue at each gateway | One stalled inventory group blocks the others' checkouts, and 1,000 smallest windows exceed any capacity. Not built. |
| Gateways limit their pending calls once latency rises | At tenfold load, 3 s of work is inside before the signal. Not built. |
| Explicit credits from participants to coordinators to gateways | Three loops, and still blind to the leader's own CPU and log. Not built. |
| **One window and queue per priority at the leader** | Completions include every stage behind it, so the participants need no credit of their own. |

Priority is a shorter service time, as in LEDBAT. Cancellation is a lease: a copy lasts 1 s and is renewed only for a waiting client.

## Failover or overload

For 300 ms both are only a queue. The old code told them apart by a history that a new leader lacks. Now an interval ends only with a completion,
so a stall is one interval, and an overload needs three in which a long queue grows.

| Version | Result | Cause |
|---|---|---|
| Intervals of 100 ms; the queue limited to 1,000 checkouts plus 100 ms of work | Simulated, ten nodes on 2 cores, 90,000/s: the first 429 after 1.8 s, goodput 0 | On starved nodes the minimum queue and window took 600 ms |
| Intervals of 50 ms; shedding by time in the queue; an eighth of the minimum window | The first 429 after 0.5 s | |
| The same, counting any non-empty queue | A unit test shed a failover's backlog | Two ordinary intervals and the stall made three |
| Credit: three quarters of what the leader did not shed, growing by an eighth per round trip | Real, with 24% steal time: 3 checkouts in progress, 4,500 commits/s | A mass drop left nothing to grow from |
| **Credit: what was answered in the last 150 ms** | Doubles per round trip | |

In the HTTP layer, hundreds of batches that were accepted together waited for a CPU slot, and each was then decoded and refused item by item.
The credit is now checked again before decoding.

**Batches below single checkouts.** With their own queue, a tenfold flood of batches shed no single checkout (102% of 30,000/s committed).
`scenario overload` requires that single probes are shed too, and a storefront's batches are shoppers, so they share the queue.

**Bulk work** with a service time of 10 ms let 1,000 feed consumers raise the simulated p99 to 122 ms, since a checkout passes several stages. It is 2 ms.

## The queue in the sockets

Wrong guess: refusing a single HTTP/2 request costs 1.8 µs and decoding it 2.2 µs, so shedding at the socket seemed useless. But a served request
also costs the gateway and the replicas, on the same cores. Once the HTTP loop fell behind, no leader saw a queue, every request was served
after its client had given up, and the retries kept it so. Simulated, with clients that retry every 500 ms:

| Variant | Step to 300,000/s, first second | 2-core nodes, 5 s after a 10 s partition |
|---|---|---|
| Reads of 256 KiB | 37,000 shed | |
| Reads of 500 requests on the shared thread | 0 shed, p99 153 ms | 0 commits and 0 shed (with the next change, and with four changes of leader) |
| **A saturated thread gives up nearly all of its loops** | 0 shed, p99 133 ms | |
| **Also: shed 15 of 16 writes of a connection that has been backlogged for 250 ms** | 0 shed | Normal, but the first commit took 820 ms (220 ms with 8 cores) |

**Open at that time.** With ten nodes on 2 cores at three times their sustained 30,000/s, two attempts per checkout leave 32,000 to 72,000 commits/s. Six attempts
are 450,000 requests/s, whose refusals alone need 0.9 cores in one thread that gets 0.6, and goodput reaches 0 in the fifth second. That
needs a much cheaper refusal, or a limit on streams that makes clients queue.

## On real processes

Ten nodes on 2 cores, single runs on a host that other work kept busy (load average 15 to 150). None passed `scenario overload` with a measured capacity.

| Build | Load | Committed | Elections | Remark |
|---|---|---|--:|---|
| Credit checked again; separate batch queue; old failure detector | Tenfold of a given 30,000/s | 102% | 0 | |
| The same, generator limited to 8 cores | Tenfold of a measured 35,500/s | 1.7% | 47 | The generator was 2.4 s late |
| First version of the new detector | Tenfold of a given 50,000/s | 0.1%, 2.8% | 281, 385 | Each busy leader was replaced as slow; the generator was 4 to 7 s late |
| With the detector's allowance for a leader's own work, and socket shedding | Tenfold of a measured 20,100/s | 21% | 28 | p99 was 2.9 s before the overload; steal time 2.3% |
| The same | 90,000 single HTTP/2 requests/s | 2,100/s | 29 | Steal time 1.7%; the leader was replaced as slow near the start |

Every collapse had elections, and the one good run had none. A new term starts without the overload state and with the full minimum window,
and stalled clients move to followers, which then decode and forward everything. Not tried: carrying the overload state in the gateways' requests to a
new leader.

With [the allowance for saturated nodes](../replication/failure-detector.md#saturation-second-design), the simulated overload with six attempts has no election, but commits
60,000, 63,000, 30,000 and 14,000/s in its four seconds and has not recovered 2 s after the last retry. The first commit after a 10 s partition
of 2-core nodes takes 314 ms. Both tests therefore keep their easier conditions.

## Resends

Resending by age doubles the backlog of a failover, and makes it look like an overload. A call is resent when a later one has been answered, as in RACK, apart from eight probes per sweep.

| Timeout | Longest wait after a cut of 130 to 170 ms |
|---|---|
| The first release: 250 ms, doubling | 660 ms |
| RFC 6298, doubling, with a resent call counted as a whole timeout | 780 ms |
| The same with the time since the last copy | 420 ms: samples from the stall inflate the deviation |
| **Twice the mean, with a backoff of a third of the call's age** | None over 410 ms in 1,000 seeds of the cuts |

## After the load allowance

A further run of `scenario overload` with the allowance that follows the peak committed 71% with 3 elections (3% steal time). After the load of the last run ended, the logs
show 66 elections in about 45 s, without a warning about CPU pauses. A stall of the host's disk is a guess; the allowance is not ruled out.
Before the allowance, 100 2-core machines at 150,000 HTTP/1.1 requests/s to random nodes had about 60 elections in 80 s, and committed 81,000/s.

## The collapse to 0.2%

Wrong guess: that it needs an election, or a latency target that a starved node cannot meet. The second was a real flaw (a credit of "what was answered
in 150 ms" shrinks to its minimum once the latency at any load exceeds that), but with it fixed, ten nodes on 2 cores still committed 1 of 150,000 batched
checkouts/s (11% steal time). A trace of every gateway showed why. A gateway's credit was unlimited until it got a 429 for a call that was still pending.
The leader's gateway decoded 45,000 calls, the client gave up and moved to a follower, which decoded as many, and so on around the five nodes.
Decoding took the cores, and no refusal arrived before its call was cancelled.

| Change | Effect by itself |
|---|---|
| The leader refuses on arrival. The credit becomes what is pending at a 429, and grows with each answer. | A 429 took 80 ms instead of 240 (12% and 14% steal time) |
| The same with a fixed floor of 1,000 checkouts per group | Failed: 1,490 of 27,000/s. The floor alone outlasted the clients' timeout, and reconnects took a quarter of the CPU. The floor now shrinks to 300 ms of work. |
| Growth by a quarter per answer | 1 s to recover from a mass drop. It is a half now. |
| A timeout limits a gateway that has 8,000 checkouts pending | 19,000 of 200,000/s, near that host's capacity (one run) |
| So does a timeout while answers come too late | Simulated, 2 cores four times slower, 10,000/s: 4,500 to 6,400 commits/s, instead of 5,100, 540 and 0 |

Not built: slow start at each gateway refuses a step from idle, and a new leader's backlog. Counting started work as a queue would shed during the
replacement of a slow leader. Limiting after any timeout would turn an outage's 503s into 429s at every rate.

## Long stalls

After a cut of 10 s, the leaders first worked through up to 100,000 parked transactions whose clients had gone. A transaction now leaves the window
only if a payment group is reachable, and a long queue whose requests expire counts as an overload. Simulated on 2-core machines, the first commit
follows the healing by 43 to 101 ms. The price: a stall of over 1 s gives 429s at high rates, where requests used to wait for 5 s.
That broke a requirement, and the limit is [now 2.5 s](../../bugs/overload/short-stall-shed-checkouts.md).

## A cheaper refusal

Six attempts at three times 40,000/s are 600,000 refusals/s. Of the 1.8 µs of each, HPACK took a third, routing and authentication a quarter, and
streams and the response most of the rest. After 32 refusals in a row, the session now answers the other keyed writes of that read from a cached header
block, without a stream: 0.67 µs, half of it Huffman decoding, which the Go client does not need. The simulator charges 0.5 µs, an estimate for that
client with the socket's bytes. Simulated goodput went from 0 to 37,000/s. A lower stream limit was not built: it moves the queue into the client,
which then sends only requests that are about to time out.

## Greedy clients

One customer's requests left the window after a second, like all slow ones, so nothing bounded them. With at most 2,000 per customer, 50,000/s from one
committed 39,000 to 48,000/s, and the others' p99 was 61 to 87 ms (8 to 17% steal time). Counting by slot would have been cheaper, but refuses the
customers who share it. That refusal has its own code, because it must not limit the gateway.

The bulk window never fell below one request, which keeps three scans and ten nodes' JSON busy. A pause that follows the shoppers' latency lowered the
simulated p99 beside 1,000 feed consumers from 65 to 53 ms. A lower thread priority was not built: a starved goroutine would delay the collector's pauses.

## On a quiet machine

With 32 cores and no steal time, the 10 s cut resumed after 110 ms and was normal after 0.5 s, and all four greedy cases passed (batches: p99 55 ms, 803 MiB).
`scenario overload` committed 75% of 44,570/s, and a 429 took 51 ms. `scenario retries` missed; its retries went to random nodes, although its rate was
measured with routing. Routing them raised timely commits from 76% to 174% of a given 15,000/s (13% and 3% steal time).

The rest ran on the busy host, alternating, with a given capacity of 25,000/s and 2 to 10% steal time.

| Change | Committed | Median of a 429 | Kept |
|---|---|---|---|
| 200 ms of work at the leader instead of 150 | 99 and 65%, against 58 and 80% | 65 and 70 ms, against 58 and 50 | No: answers came close to the timeout |
| A gateway with little demand refuses one request after each 429; linear growth of a large credit | 51, 71 and 78%, against 76 and 72% | 34, 25 and 33 ms, against 62 and 55 | Yes. Only the local half of the 429s is faster. |
| A third of the leader's work waits in its queue, instead of almost none | 78, 68 and 67%, against 76, 67 and 37% | Unchanged | Yes, for the empty windows in the traces; the gain is within the noise |
| The bulk pause follows a time average of the shoppers' work | | | No: the simulated p99 beside huge batches rose from 68 to 107 ms |

Checkpoints explain much of the gap to the capacity. From the fifth second they take up to 22% of the two cores, and the runtime's monitor thread 11% instead of 2%.
Commits then fall from 40,000 to 19,000/s, while the capacity is that of the best 2 s of the ramp.

## Still open: threefold load with six attempts

With 1,000,000 accounts and no steal time, timely commits were 60, 63, 73, 74 and 84.7% of 27,000/s (a rate held for 2 s), and 65 and 103% of 20,000/s, without an election.
One run with 200,000 accounts gave 95%. HTTP input takes a sixth of the two cores at about 400,000 requests/s, checkpoints up to a fifth, and all of the tripled reads are served.
In the worst seconds most answers are late. The likely cause is that the HTTP loop's share of the CPU no longer covers the refusals, after which only 32 writes of
each read pass. Not tried: admitting more of them, and skipping HPACK's literals without decoding them.

Counting unsubmitted writes by group, not in one sum, removed a fourfold undercount of the credit per iteration. Its effect was not separated from that of slower checkpoints,
which landed at the same time: three runs before those gave 41 to 59%, and one before both gave 56%.

## The start of a tenfold overload

Ten nodes on 2 cores, the generator on 6 more, which it saturated. Other work kept the host busy: steal time was mostly under 3%, but equal runs differed by a factor of two.

Wrong guess: that refusals take the CPU. In a lasting overload, all HTTP input and batch JSON took 11% of the nodes' time, the collector 2% and checkpoints 13%
(8% in the ramp's best step). The node with the order and inventory leaders got 0.66 cores. Half of the decoded items were shed, for an estimated 3%.

The largest single loss was at the start. In a trace of every 100 ms, the gateway decoded up to 39,000 to 65,000 calls before the leaders had their three intervals, and completions
nearly stopped meanwhile. The leaders then started nothing for up to 300 ms, because each shed request counted against the work of a step. Batches timed out, and the client moved
to followers, which decoded as much again. Commits were near 0 for 1 to 1.5 s in many runs, and for 3 s in the two of about 40 that had an election.

| Change | Effect by itself | Kept |
|---|---|---|
| Batches that are being decoded count against the credit | 30,200 and 28,200/s over 4 s, against 16,700 twice. Ten more runs ranged from 1,000 to 36,900/s, with and without it. | Yes, the wait below needs it |
| Shedding does not end a step | Not separable from the noise; one of three runs still collapsed | Yes |
| Batches wait undecoded beyond 8,000 calls, and each answer admits three | Two versions had no effect: one missed the gateway's mailbox, and one forgave the excess of each batch. The third had 15,000 to 27,000 calls at the peak. | Yes |
| Throttled connections resume at the throttle's rate | Up to 150 had waited for one iteration each. Its gain was not measured; without any throttle, one run was within the noise. | Yes |

Together, alternating, `scenario overload --capacity 35000` committed 79, 94 and 72%, against 81, 62 and 82%. That is within the noise.
The p99 was normal after 4, 7 and 3.5 s, against 2.5, 4.5 and 3.5 s. Some starts still commit almost nothing for 0.5 to 1 s. In one trace, a group never saw its queue grow
three times, because the others' 429s had limited the shared credit, and its 400 ms of queue delayed every batch.

These variants alternated every 1.5 s within one overload of 200,000/s, six or seven times each. None was kept.

| Variant | Commits/s | Without |
|---|--:|--:|
| A 429 lowers an existing credit only by its own work | 25,700; 27,400 | 27,700; 24,500 |
| With that: the window of an overloaded leader keeps its extra 1,000 checkouts | 22,900 | 25,700 |
| With both: rounds last 12 ms longer and ignore full batches | 22,700 | 22,900 |
| With the first: a queue as long as the window | 26,500 | 25,700 |
| With the first: the credit grows a quarter as fast | 26,600 | 27,400 |
| With the first: no extra thread, not even from the watchdog | 23,200 | 27,400 |
| With the first: checkpoints and merges are paused | 33,400 | 27,400 |

Pausing checkpoints only moves their work behind a 10 s measurement, and a longer overload would fill the buffers. Since fewer threads lose, more threads for a node that
leads may gain. That was not tried.

## The rate of `scenario retries`

It offered three times the best 2 s of a ramp, although the requirement names the rate that is held for 120 s. It now searches for that rate.
At 81,000 single requests/s with six attempts, timely commits were 22,000 and 19,000/s over 6 s, with medians of 130 to 360 ms. HTTP/2 input took 18% of the nodes' time,
mostly on the node with the leaders, which got 0.83 cores. Checkpoints took 11%. The credit that falls only by the shed work gave 20,700 and 10,000/s,
because answers timed out and the client moved to followers.

The first search took 7 minutes. The busy host held 13,700/s for 2 s, but no rate from 16,200 down to 5,000/s for 120 s (p99 55 to 115 ms). Three times 5,000/s
caused no retry, so that pass shows nothing. With given rates, timely commits were 106% of 14,000/s and 69% of 19,000/s, without an election and with 0.2% steal time at most.

## Constants

The count covers each named constant with a numeric literal or a time unit in its value, in the non-test code of a node, without `iota`. Formats, protocols
and documented API limits are separated by a model-labelled list of names, and the rest counts as tuning.

| Kind | First release | Now |
|---|--:|--:|
| Formats and protocols | 56 | 126 |
| API limits | 17 | 21 |
| **Tuning** | **292** | **342** |
| Of these, multiples of another | 6 | 22 |
| In admission, gateway, rpc and pacing | 36 | 29 |
| In api | 33 | 62 |
| In replication and leaders | 53 | 72 |
| In commit | 40 | 40 |
| In network | 50 | 41 |
| In storage | 46 | 56 |
| In the rest | 34 | 42 |

The aim was a third of the first release's. The HTTP servers are now own code, whose limits were a library's before.

## Two shared cores, after leader placement

Single runs on an idle machine with 300,000 accounts. The builds ran at different rates, so these do not compare them.

| Scenario | Build | Rate | Committed |
|---|---|--:|--:|
| `retries` | 33ccfee | 30,000/s, given | 144% |
| `retries` | With placement, and counters | 45,000/s, given | 46% |
| `overload` | 33ccfee | 50,000/s, given | 92% |
| `overload` | With placement, and counters | 70,500/s, measured | 18%; the generator was 1.3 s late |

The new build's runs at the old one's rates printed no result; each started on the ports that the old one had just left. On a host with a load average of 40, both builds
committed 1.5 to 26% in `overload` at 40,000/s, and 18 and 20% in `retries` at 30,000/s.

- **The Go client left an overloaded leader.** A 429 did not count as an answer, so one timeout marked the leader as failed, and over 80% of the attempts went to followers. Those then refused or forwarded the same flood
  on the same cores. With 429s counted, two of three samples on the idle machine had under 1% there; on the busy host the leader still fell silent for longer than the client allows.
- **What remains in `retries`:** the leader refused 220,000 to 540,000 requests/s on one thread, and its sockets stayed backlogged for up to 1.3 s. It answered about 38,000/s, often after the client's timeout.
  At ten times the rate with six attempts, the simulator's refusals alone exceed that thread. That needs a cheaper refusal, and no other control law.
- **What remains in `overload`:** one sample had 88,000 checkouts decoded within 250 ms, although a flooded gateway should decode three per answer. The cause was not found.
  The watchdog, which measures wall time, gave a starved node up to seven threads.
- **Not built: one control loop** in place of the rules. A limit from latency alone has failed twice above, and a stall of 2 s must shed nothing.
- The simulator's starved nodes are no guide here. It runs an iteration at once, at the contention of its start, so a thread vanishes for seconds.
