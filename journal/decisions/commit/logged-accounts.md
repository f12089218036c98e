# Logging accounts with their commits

**Problem.** With 30 million accounts, each of five replicas read each account from its files, and a replay read it again. Batched checkouts cost 1.6 times the CPU of
1 million accounts. After all nodes were killed, these reads were a third of the recovery's CPU time, and waits reached 12.7 s.

| Option | Verdict |
|---|---|
| Followers append deltas | Repair needs values that hide older ones. |
| Mapped files, with prefetching | A fault blocks the loop. |
| The leader logs what it had to read from a file | A follower must prove that the row has not changed since, which depends on its cache. A leader that had every row cached logs nothing, so the replay gains nothing. |
| **The leader logs the value with the batch that commits the purchase** | Chosen. With one reservation on the account, no other change can precede that commit, so the value is a fact about the log. The simulator checks it at every use, and finds the planted bug without that condition. |

It adds a name and 16 bytes to the log per checkout, so it starts at 64 MiB of account files.

| CPU with 30 million accounts over 1 million, both clusters at once on 6 vCPUs | Three intervals |
|---|---|
| Batched, without it | 1.58, 1.64, 1.60 |
| Batched, with it | 1.38, 1.25, 1.26 |
| One checkout per request, with it | 1.19, 1.21, 1.18 |

These runs had checkpoints every 15 s. The interval for many accounts was then cut to 5 s, which gave 1.23, 1.34 and 1.27 batched, and 1.19, 1.23 and 1.20.

| Ten nodes and the generator on 6 busy vCPUs, 30,000/s | Longest wait after killing all nodes, s |
|---|---|
| Checkpoints every 15 s | 12.7 |
| With logged accounts | 6.7, 7.5, 3.2 |
| And checkpoints every 5 s | 3.7, 5.3, 5.0 |
| And the first checkpoint paced as if its buffer had taken 5 s longer. It had a quarter of the CPU for a second, but this gained nothing. Not kept. | 5.5, 4.1, 6.1 |
| The final code | 4.3, 4.6, 3.7 |

The target of 3 s is missed there. Nodes listen after 1.0 to 1.9 s, the replay takes until about 2 s, and the rest is the backlog on saturated cores.
