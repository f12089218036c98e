# Load shedding

**Problem.** A queue at a group has two causes. During a failover the calls must wait, for 300 ms of the fastest cluster's
traffic or for seconds if the databases are cut from each other. During an overload they must be refused at once.

All figures are from `checkoutdb scenario overload`: ten nodes on two cores, ten times their capacity, with retries.
Each is one run, and most shared the machine with other work.

| Design | Committed, as a share of capacity | Elections | Why |
|---|---|---|---|
| 20,000 pending calls per node | not measured here; at 300,000/s offered on 32 cores it committed 50,000/s | | Seconds of queue, then timeouts and resends |
| Plus a standing-queue detector (the fastest write is slow for three windows) | 1% | 0 to 32 | It needs completions, and the first burst had already stopped them |
| 500 pending calls per node | 94.5% | 0 | Sheds during any failover above a few thousand checkouts a second |
| A budget of recent completions, which grows during a stall | 0.6 to 11% | 13 to 89 | Stalls suspended the decay, and a starved node stalls all the time |
| The same, decaying always | 3 to 8% | 7 to 20 | A stall still admitted four times the capacity, which kept it going |
| **The same, but a stall adds no room within 1 s of shedding; a base of 128 calls** | 91.5% | 8 | |

Two wrong guesses cost the most time. The first was that parsing refused batches took the CPU; refusing before parsing is
kept, but changed little. The second was that the gateway goroutine was starved and could not apply its limits. That
check is kept too (`IsBehind`), but the 100,000 pending calls had been admitted by the stall allowance.

What separates the two causes in the end is history: in a failover nothing was being shed before the stall.

## Still open

That 91.5% did not repeat: further runs on two cores gave 35%, 21% and 20%, the last two with 15 to 20 elections while
another cluster ran on the same machine. On four cores two runs gave 86% and 68%, with no election. With a fifth of a core
per node, reading and refusing 500,000 attempts a second starves Raft's goroutines, which Go cannot prioritize. The next
thing to try is a limit on the HTTP handlers that run at once.

A batching client moves to a new leader whose gateway has no history, so 1,200 to 3,800 checkouts got a 429 in a failover at
100,000/s. A new coordinator now tells its gateway the group's earlier rate, which left 48 to 514 second attempts. (That they were 429s is inferred: the scenario counts attempts, not statuses.)
