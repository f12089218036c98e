# Failover

**Problem.** Clients time out after 500 ms, so detection, election, recovery of the streams and resending must together
take less. Load alone must still cause no election.

| Option | Result |
|---|---|
| The Raft library's timers | Not built. A follower campaigns after a random time between one and two election timeouts, so a 200 ms timeout can cost 400 ms before the first vote, and a split vote as much again. The randomness is `crypto/rand`, which a simulator seed cannot replay. A killed leader takes as long as a paused one. |
| `Campaign()` when the leader's connection resets | Not enough. With check-quorum, the other followers ignore votes for a whole timeout; two of them must call `ForgetLeader()` first. |
| **Ranked timers** (`internal/replication/election.go`) | Chosen. |

Only leaders tick the library. A follower forgets its leader after 200 ms of silence, or at once when its connection
resets. Followers then campaign in member order, one 25 ms tick apart, so votes rarely split. One that sees a candidate with
a shorter log campaigns at once. A leader hands over after 150 ms of a stalled disk. A returning preferred leader asks for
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
- **Two rare waits over 500 ms remain unexplained:** 1,004 ms for 237 checkouts with the inventory leader isolated, and 510 ms
  for one with an order leader paused, in 22 such cases. Both are multiples of the client's timeout, which fits a lost request:
  the resend to a new leader doubled the gateway's delay, so the next copy came after the timeout. That delay is now 125 ms.
  Where a request was lost was not found; a relay through the failed node is one candidate.
- **Second outages of 250 to 290 ms on rejoining** looked like a lost request and the gateway's 250 ms resend. They appeared only
  with saturated cores, and in none of 18 runs at 1,500/s.
- **One kill in six cost 300 to 420 ms instead of 90.** The logs showed a leader deposed 3 ms after its election. A follower
  with a longer log had refused its vote and campaigned at once, a shortcut meant for pre-votes; it passed its own pre-vote
  before the voters had heard from the winner, and then lost. The deposed leader waited 175 ms more. Only a pre-vote
  triggers that shortcut now. This may also explain the two long waits above.
