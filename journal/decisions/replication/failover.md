# Failover

**Problem.** Clients time out after 500 ms, so detection, election, recovery of the streams and resending must together
take less. Load alone must still cause no election.

| Option | Result |
|---|---|
| The Raft library's timers | Not built. A follower campaigns after a random time between one and two election timeouts, so a 200 ms timeout can cost 400 ms before the first vote, and a split vote as much again. The randomness is `crypto/rand`, which a simulator seed cannot replay. A killed leader takes as long as a paused one. |
| `Campaign()` when the leader's connection resets | Not enough. With check-quorum, the other followers ignore votes for a whole timeout; two of them must call `ForgetLeader()` first. |
| **Ranked timers** (`internal/core/replication/election.go`) | Chosen. |

Only leaders tick the library. A follower forgets its leader after 200 ms of silence, or at once when its connection
resets. Followers then campaign in member order, one 25 ms tick apart, so votes rarely split. One that sees a candidate with
a shorter log campaigns within two ticks. A leader hands over after 150 ms of a stalled disk. A returning preferred leader asks for
a transfer after one second as a healthy follower, so rejoining costs a transfer and no timeout.

## Numbers

`checkoutdb scenario all --batch 100`: 15,000 checkouts/s, 2 ms between zones, nodes and load on 8 cores of a busy
machine, one run. The figure is the longest wait of a request sent to a healthy node.

| Fault | Longest wait, ms | On rejoining, ms |
|---|---|---|
| Leader killed | 86 to 102 | 33 to 60 |
| Leader paused or isolated | 260 to 302 | 37 to 57 |
| The leaders' zone killed; isolated | 178; 391 | 122; 70 |
| Another zone killed or isolated | 21 to 31 | 25 to 158 |
| The leaders' zone cut from one other, also one way | 277 to 289 | 23 to 32 |
| Leader's disk stalled or full | 152 to 200 | 23 to 50 |
| Leader cannot send | 339, 485 | 53, 66 |
| Leader cannot receive | 572, 713 | 33, 40 |

200,000 prepared transactions were resolved 363 to 478 ms after the election. Unbatched at 1,500/s, six runs each gave
90 to 122 ms for a killed order leader and 245 to 258 ms for a paused one.

## Failures and wrong guesses

- **The batching client waited 519 ms for a paused leader**, in 5 of 6 runs at 30,000/s, while requests to healthy nodes
  waited about 300 ms. It cancelled the old leader's batches once, when it learned of the new one. A batch that was
  still queued left afterwards and waited for its whole timeout. The first fix also cancelled batches that left shortly
  after a cancellation. A test with continuous arrivals showed that this was incomplete: if no batch is 100 ms old when
  the leader changes, nothing is cancelled at all. The client now watches a deposed leader for one attempt timeout. Twelve runs gave
  318 to 489 ms ten times, and 686 and 731 ms on an oversubscribed machine; those two were not diagnosed.
- **Batched retries never backed off further.** A batch took the backoff of its newest checkout, so shed checkouts returned
  every 50 to 100 ms. A backoff for each attempt count cut the retries under tenfold overload from 23 to 8 million. It did not raise the committed rate.
- **Tenfold overload collapsed**: under 1% of capacity and 11 to 32 elections. The first guess, that the load generator
  took the nodes' two cores, was wrong: separate cores changed nothing. Each of the ten gateways had admitted up to its limit of
  20,000 calls, together ten seconds of work, before shedding began. Shedding needs completed new writes, and there were
  almost none: the coordinators' queues exceeded the 1 s attempt timeout. With only that limit changed to 500, the cluster
  committed 94.5% of capacity with no election. A fixed limit that low cannot hold the requests of a failover at a high rate.
- **A leader that sends but cannot receive is the slowest case**, up to 1,063 ms with a client's second timeout. Its heartbeats keep
  the followers from campaigning until check-quorum deposes it, after 250 to 500 ms, and only then do their 200 ms start.
  At first this was left alone. The leader now announces its abdication after 200 ms without a quorum's replies, and stops
  sending: 1,015 and 1,010 ms became 273 and 253 ms.
- **Two rare waits over 500 ms were at first unexplained:** 1,004 ms for 237 checkouts with the inventory leader isolated, and 510 ms
  for one with an order leader paused, in 22 such cases. Both are multiples of the client's timeout, which fits a lost request:
  the resend to a new leader doubled the gateway's delay, so the next copy came after the timeout. That delay is now 125 ms.
  Where a request was lost was not found; a relay through the failed node is one candidate.
- **Second outages of 250 to 290 ms on rejoining** looked like a lost request and the gateway's 250 ms resend. They appeared only
  with saturated cores, and in none of 18 runs at 1,500/s.
- **One kill in six cost 300 to 420 ms instead of 90.** The logs showed a leader deposed 3 ms after its election. A follower
  with a longer log had refused its vote and campaigned at once, a shortcut meant for pre-votes; it passed its own pre-vote
  before the voters had heard from the winner, and then lost. The deposed leader waited 175 ms more. Only a pre-vote
  triggers that shortcut now. This may also explain the two long waits above.

## The tail, in the simulator

`TestFailoverKeepsLatency` runs the default ten nodes with 1 ms between zones and syncs of up to 1, 4 or 10 ms. Half of the
runs also stall healthy nodes for up to 30 ms. One leader or zone fails and returns. Traffic is 67 requests/s, and 3,300/s just
before the fault; the test has no CPU cost, transport or client.

Before the changes below, 23 of 2,000 runs had a wait of 500 ms or more, up to 856 ms. Every such run that was traced was slow
in its election, not in hints or resending. A client's two timeouts turn such an outage into the 1,004 ms above.

| Cause | Change | Longest wait of 1,000 runs without it (363 ms with all) |
|---|---|---|
| Pre-votes are not exclusive, and the shortcut for a longer log started campaigns together. One group split its votes four times in a row. | A pre-candidate drops its grants once it sees a better log or rank. The shortcut waits two ticks. | 429 ms, counting the grants |
| A follower that still knew the leader ignored the only request of a round. | The request is repeated every tick, without resetting the grants. | 433 ms |
| A leader was deposed just after its election, or returned during one, and its followers ignored all requests for 200 ms. | They forget it on its own pre-vote, or on any vote request. | 471 ms |
| Raft counts a late grant for the current term, and keeps a voter's first reply even if it is a stale rejection. | Only replies for a later term reach it. | Not measured alone |

The first version let two pre-candidates yield to each other, for 200 ms: one compared a log that lacked the entries of the
same batch of messages. Ready is now processed before each pre-vote request.

| Longest wait of a run, ms; seeds 1 to 8,000 | Median | p99 | Maximum |
|---|---|---|---|
| Leader or zone killed | 86 to 93 | 117 to 142 | 153 |
| Paused, rebooted, isolated or cut one way | 248 to 259 | 293 to 350 | 390 |
| Disk stalled | 168 to 174 | 228 to 291 | 314 |
| Rejoining | 36 | 132 | 168 |

With a 70 ms round trip between zones the longest wait of 150 runs fell from 2.7 to 1.3 s. With 140 ms, 130 of 150 runs had failed before, in the
three that were read because the leaders never settled; none does now.

Two more faults were found by reading, and each has a test:

- A leader with a full disk and only two followers never handed over, because nothing committed. It now does after 2 s.
- A link that healed without traffic kept its relay, so the relay's later failure lost the link's next messages.

The connection storm of `transport.md` still drops up to 88 of 3,540 messages. Each had waited over 1 s for a connection, whose
TCP connect had not finished or whose handshake had failed; the one process also ran out of file descriptors. Forbidding
overlapping connects under overload did not help.

## A slow zone failover: the clients' connections

At 15,000/s with clients that cancel at 500 ms, a sequence of six faults ends with the isolation of the leaders' zone. In 4 of 13 runs
that last fault caused waits of 2 to 6 s, although elections took their usual 220 ms. No answer was wrong.

Wrong guesses: profile-guided optimization; the gateway's overload mode (nothing was shed); the load generator's limit on descriptors
(it held 7,400 of 19,500). A trace of the generator at 100 ms intervals then caught one failure in eleven runs:

| Time since the cut | Dials per second | Open connections | Answers per second |
|---|--:|--:|--:|
| 0.6 to 1.8 s | 6,800 | 6,700 | 16,500 |
| 1.9 s: the machine's system time rises by half, with 5 vCPUs withheld by the host | 2,400 to 7,000 | 6,000 | 15,000 |
| 3.4 to 5 s, after the cut has healed | 1,000 to 4,000 | 5,800, falling to 80 | under 1,000 |

An isolated node held every request for 5 s, so 40% of all requests timed out, and each timeout closed a connection. The generator
kept up with that until the machine slowed. Then requests to healthy nodes timed out too, and connections closed faster than they opened.
What slowed the machine at that moment was not found. Fewer cores give the same symptoms on demand:

| Cores for nodes and generator | Longest wait at two isolations, ms: before | With refusals |
|---|---|---|
| 12 | 419, 350 | 356, 380 |
| 9 | 990, 1,000 | 474, 459 |
| 7 | 1,292, 1,019 | 448, 636 |

| Option | Result |
|---|---|
| Refuse calls to any group that has been silent for 500 ms | Not built. While the databases are cut from each other no node can answer, and quick refusals would use up the clients' attempts. |
| End waiting calls early with 503 | Not built. The API promises that 503 after 5 s. |
| **A node without contact with its own set's majority refuses new calls to silent groups with 429** | Chosen. Dials stop 0.6 s after the cut. Over TLS on an idle 32-core machine, waits of affected requests fell from 680-1,210 to 620-660 ms (three runs each). |

A paused node cannot refuse, so a pause still costs one connection per request. With 30 to 50% of all vCPUs withheld by the host, the
same workload still misses its limits, and once the generator never recovered.

## One machine wins all elections

A set's groups share their log writes and links, so the follower with the longest log in one group has it in all. On ten machines of
4 cores, one machine won all four elections of the order database in two of five zone losses. In one of them the median p99 per second was 148 ms,
against 38 ms before. A follower now asks for the leadership whenever it outranks the leader, not only if it has the first rank.

## Waits of about 150 ms on rejoining

A scenario waited 159 ms when a node took its groups back. With denser traffic and no stalls, the simulator showed 110 to 150 ms in 2% of its runs.
When a zone returns, coordinators and participants are elected together. A coordinator without any hint sent its opening batch to the preferred
leader, which was still a candidate and refused it. The first hint then named that same node, which did not count as a change, so the stream waited for its
100 ms probe. For coordinators it now counts: the p99 of those runs fell from 141 to 64 ms, and in the standard test from 122 to 82 ms.

Counting it for gateways too was wrong. The extra copy was lost in the same fault and doubled the next delay, which gave waits of 575 to 1,220 ms in 1% of runs.

## Transfers to a member that lags

A black-box run once had a p99 of 151 ms two seconds after a zone's return, and kept no logs. Seven more runs with a trace of every
slow request did not repeat it, but showed a 265 ms outage of all checkouts at the moment when a paused leader resumed.

Wrong guesses: a blocked delay queue (the leader's other traffic flowed), a TCP retransmission timeout (no packet was dropped), and an
abdication. The resumed node had stepped down and ticked in one iteration. One counter served as its time as leader and as its time as a
healthy follower, and was reset only after the tick, so it asked for its groups back at once. Raft accepts no proposal from the start of a
transfer until the successor has the whole log, which took 210 ms. A heartbeat's commit index is capped at what the follower has, so the
follower's own check had seen no lag.

| Option | Result |
|---|---|
| Reset the counter earlier | Fixes this race only. Any follower that lags when it asks has the same effect. |
| Abort a transfer after two ticks | Not built. After `MsgTimeoutNow`, new entries make the successor depose the leader and then lose. |
| **The leader starts a transfer only at a tick at which the successor has stored the previous tick's commits; a follower asks only when it has applied them** | Chosen. With a member that lags by 140 ms, the simulator's longest wait fell from 252 ms to under 100 ms. |

Rejoining then took 27 to 82 ms in all 28 cases of one `scenario all`. The 151 ms stall stopped all traffic, as such a transfer does, but so
would a stall of the one shared disk; a 24 ms one was seen, and cost 65 ms. Nodes now log stalls of 100 ms, silent leaders and abdications, so that
the logs tell these apart.

## The descriptor table

Linux doubles a threaded process's descriptor table after an RCU grace period, 15 to 60 ms here, during which no thread gets a new descriptor.
A node paid that at 256, 512, 1,024 and more connections, which is when clients reconnect: at a failover or a step in load. It now grows the table
at its start. A load generator has the same stall, and the gain was not separated from it: a step to 150,000/s had a p99 of 64 ms before (one run),
and 36, 58 and 73 ms after. With the generator's table grown too, it was 33, 36 and 44 ms.

## Rejoining at 100,000/s on one machine

A zone's return caused waits of 1.3 to 7.3 s in each of nine runs, before and after the changes above. The restarted nodes replay their logs into
fresh memory. In a profile of one return, 42% of the whole machine's time was page faults, nearly all in the first touch of memory that the host
had to supply, and the healthy leaders' ticks were up to 390 ms late. The client's retry budget then drains the shed checkouts at a quarter of the
offered rate, which turns an outage of 2 s into a wait of 7 s.

**Blaming the shared machine was wrong.** On separate machines at 15,000/s, one of nine returns made requests wait 1.8 s, and the leader logged a
pause of 208 ms on a machine of its own. A leader answered each returning follower with up to 8 MiB of appends per group, which
its Host encoded into fresh memory between two heartbeats. Scaled-out clusters already had a window of 2 MiB and [paced catch-up](../../experiments/performance/scaling.md).
With both in every cluster, the longest wait on rejoining at 100,000/s was 42 to 91 ms in all twelve cases of two runs, and no attempt failed. Nine returns on separate
machines waited at most 0.25 s. On a machine whose page faults are cheap, three alternating pairs showed no wait over 110 ms in either version.
The two changes were not measured apart. The cost is that a member lags for longer: beyond 4 MiB of lag, it gains 2.5 MiB/s plus a quarter of the
group's rate, unless the group stops committing.

## A zone that sends but cannot receive

On separate machines this fault made healthy nodes wait 0.56 s, against 0.27 s with the `fault` command. Network namespaces with a firewall
rule reproduced it: 0.35 to 0.46 s in eight cuts. There were three causes, and the first fix exposed the other two.

| Cause | Change | Effect |
|---|---|---|
| Without acknowledgements, TCP stops sending after up to 200 ms. The followers heard heartbeats until then, but never the abdication, and only then started their 200 ms. | Each append and heartbeat states for how long the leader has heard no quorum, and the follower's timeout continues from there. The abdication message is gone. | In the simulator, with TCP's window modelled, the median fell from 335-361 to 274 ms and the maximum from 495 to 386 ms. A cut without that window takes 25 ms longer. |
| The leader's neighbor in the zone campaigned too, with an equal log and a better rank. The others yielded to it for up to 550 ms. | A repeated pre-vote request says whether its sender has heard the receiver. After two unheard replies, the receiver stops yielding. | One in 2,500 runs had waited 551 ms. A directed test waited 466 to 699 ms, and now under 400 ms. |
| The batching client took leader hints from any member. One in the cut zone named the old leader again, so the client cancelled its batches to the new one and resent them into the cut zone. | `/v1/routing` has the leader's term, and the client ignores lower ones for 5 s. | Three of eight cuts had waited 0.75 to 0.82 s at healthy nodes. Found by reading; the timeline of each node fitted it. |

With all three, twelve cuts in namespaces waited 0.29 to 0.35 s, and nine on separate machines 0.30 to 0.44 s.

Wrong guess: that the new leaders had shed the backlog. No healthy node had answered 429 in a later run.

Not built: a short first yield. A candidate that has passed its pre-vote is silent during its log write, and a slow disk would then split the votes.
