# A catch-up over slow links deposed its leader

**Found by** an independent tester of recovery (a model): a group had 22 elections while two empty members copied 8 MB at 10 Mbit/s.

**Measurement.** Two members missed some checkouts, and returned when two others were killed. Every link was limited. A model measured one run each on a busy host:

| Link, checkouts with 2 KB of metadata | The second release | This release |
|---|---|---|
| 10 Mbit/s, 4,000 | Served after 41 s and 12 elections | 45 s, 3 elections |
| 3 Mbit/s, 1,000 | | 39 s, 2 elections |
| 1 Mbit/s, 500 | 30 s, 1 election | 90 s, 2 elections |

**Cause.** Heartbeats wait behind appends of 512 KiB, so the quorum check deposes the leader before its timeouts have adapted. Raft also repeats an unacknowledged append for each heartbeat.
An append that was sent still arrives, so every real and simulated catch-up finished.

**Failed attempts.** Simulated with a backlog of 3.5 MB in five groups, which needs 5.6, 19 and 56 s at the links' rates. Seconds, and leader changes in parentheses, in two seeds:

| | 10 Mbit/s | 3 Mbit/s | 1 Mbit/s |
|---|---|---|---|
| Unchanged | 11 (26), 10 (17) | 30 (5), 30 (5) | 256 (5), 283 (5) |
| A repeated append has no entries | 11 (26), 10 (17) | 35 (15), 35 (15) | 172 (5), 181 (5) |
| Appends of 64 KiB, and a window of 512 KiB | 23 (35), 9 (10) | 35 (30), 49 (15) | 253 (64), 226 (55) |

**Fix.** [A window that follows the link's latency](../../decisions/replication/catch-up.md).

**Test.** `TestCatchUpOverSlowLinksKeepsLeader`.
