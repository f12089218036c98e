# Busy leaders

**Problem.** With one node per machine, an order leader used 92 to 146% of a core at 25,000 checkouts/s, while followers used about a third of one.
A profile of a 2-core leader showed a third of its time in HTTP, JSON and TLS, before the kernel's share for those bytes.

The settings alternated every 2 to 4 s within one run.

| Requests go to | Ten 2-core machines, 60,000/s, a slow leader: its CPU; p50; p99 | Ten 1-core machines, 30,000/s | A hundred 2-core machines, 300,000/s |
|---|---|---|---|
| The leader | 157%; 246 ms; 2.8 s | 79%; 29; 166 ms | 98-134%; 33; 81 ms |
| One follower per group and client | 125%; 41; 150 ms | 67%; 23; 64 ms | 77-108%; 31; 55 ms |
| A random follower | 121%; 35; 123 ms | 69%; 23; 85 ms | |

With one follower, the hundred machines committed all of 450,000/s for 26 s. The hot SKU's inventory leader was then the limit: 141% CPU, and commits with a p99 of 23 ms.

| Who decides | Verdict |
|---|---|
| Always use followers on separate machines | An idle checkout pays a hop |
| The client, from its own load | Many light clients are the worst case for a leader, and none of them sees it |
| **The leader, from its CPU time, in the routes that clients poll anyway** | Takes up to 0.5 s. The two thresholds are far apart, because the relief must not end it. |

A random follower quarters the size of each client's writes, so each group keeps to one, and a set's groups take different ones.
Two groups per set with different leaders were only estimated: a leader's fixed cost per round is half of its load, so they would gain about a tenth.
