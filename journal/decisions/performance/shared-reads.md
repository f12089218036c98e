# Equal reads share a call

**Problem.** In a sell-out every shopper reads the same SKU, and one inventory leader answers all of them. With a generator that kept up, 300,000 reads/s
had a p99 of 205 ms on 16 shared cores, and checkouts 137 ms, because their votes waited behind the reads. On a quiet machine release 47213b0's inventory
replica was 55% busy at that rate.

| Option | Verdict |
|---|---|
| A cache with a lifetime at the gateway | Not linearizable. |
| Reads at followers | Each needs a read index from the leader, and followers have no reservations. Not built. |
| Share among all reads that wait for the gateway's next round | Safe only while the first copy is unsent, which a resend to a new leader, or to the gateway's own node, ends early. |
| **Share among the reads of one event** | An event has what one poll of the sockets found. All of it had arrived before any was sent, so there is no state to invalidate. |
| Share in the HTTP layer, and also the rendered response | The gateway's credit would no longer bound the waiting requests, and the simulator has no HTTP layer. Rendering takes 0.1 µs. |

Only `GetRow` and `GetAvailability` are shared, through 64 entries that a hash selects. A collision costs one more call. A shared call ends early only when all
of its clients have cancelled, and takes the credit of all of them.

Quiet machine, 32 vCPUs, one run of 10 s each, the same generator, no steal time; five reads per checkout. The second build also differs from the release by its witnessed declines.

| Build | Checkouts/s | Inventory replica busy | Reads p50/p99, ms | Checkouts p50/p99, ms | Order leader's node, µs |
|---|--:|--:|---|---|--:|
| 47213b0 | 60,000 | 55% | 15.9/27 | 26.1/39 | 37.9 |
| Shared reads | 60,000 | 17% | 13.3/21 | 27.6/39 | 32.4 |
| Shared reads | 100,000 | 23% | 14.6/25 | 28.7/44 | 24.7 |

The simulator's clients send one submission per event, so only the gateway's own tests and the load simulator share calls.

## Declines

A local decline, which skips the vote, was not needed and is not built: declines stay voted, confirmed, stored and witnessed.
Each replica kept a map of its unwitnessed declines, which only a leader reads. Its operations were 2.6% of all nodes' samples in a sell-out. A lookup now fills the map, so a follower has none.
