# Rounds

The interval of 6 ms was replaced by [rounds that overlap](overlapping-rounds.md).

**Problem.** Ten pacers ([pacing.md](pacing.md)) mapped measured rates to intervals, each with its own timer, and larger clusters had other ones.
A checkout waited at four of them, and their messages and syncs were not shared.

## Self-clocked against fixed

Ten nodes and the generator on 8 vCPUs at 15,000/s, 7 s per run. The switches for the timeout are in 81ed17a; fixed rounds are `busyAttemptCount = 0`.

| Round | Go client: cores | p50 / p99, ms | Syncs/s | HTTP/1.1 to random nodes: cores | p50 / p99, ms |
|---|---|---|---|---|---|
| Ends with its answers, or after 8 ms (two runs) | 1.63, 1.57 | 10.5 / 14.7, 10.4 / 13.8 | 2,660 | 2.39, 2.27 | 16.1 / 23.3, 15.7 / 22.8 |
| The same, after 4 ms | 1.47 | 9.9 / 14.7 | 2,840 | 2.29 | 13.4 / 19.5 |
| Always 6 ms | 1.19 | 14.6 / 18.4 | 1,600 | 2.06 | 18.4 / 25.6 |

A self-clocked round lasts one commit, about 3.7 ms, which is more often than the latency target needs. A fixed round would make a single checkout on an idle
cluster wait. **Chosen:** self-clocked, but a coordinator with 12 attempts in progress uses the whole timeout. The guess that self-clocking
would need no constant was wrong: it needs the timeout, that threshold and a full batch's size.

Three details were settled on paper:

- A loop waits only for its own answers and those of later loops. Otherwise a payment leader's entries would wait for the requests that its node forwards.
- A read waits for the next command while transactions are in doubt. Its own entry would start just before each batch of prepares, and delay that by a round.
- Decisions still wait 1 ms for a prepare, so that a sequential client's next checkout does not queue behind them.

## At 300,000/s

32 vCPUs, runs of about 10 s, steal time under 0.3%.

| Change | p50, ms | p99, ms | Other |
|---|---|---|---|
| Rounds of 6 ms | 40.4, 38.4 | 75, 69 | The order leader sends 181 MB/s; 9.5, 9.1 cores; 957, 920 MiB |
| With entries compressed at the leader (S2) | 42.5, 38.9, 38.4 | 82, 72, 65 | 80 MB/s; 9.3, 8.8, 9.0 cores; 858, 839, 815 MiB |
| With rounds of 3 ms (one run) | 27.1 | 55 | 9.4 cores |
| **6 ms, but a batch of 10 KiB or a client write of 48 requests does not wait**; eight client loops | 29.2, 27.1, 28.2 | 66, 62, 58 | 10.2 to 11.0 cores. The runs between them had p50 174, 40 and 43 ms. |

On their own threads the coordinators and participants no longer share a round, so their waits add up. Shorter rounds help there, and a
size says when without measuring a rate.

## What failed

A timeout of 12 ms for entries, so that rounds lengthen on starved nodes: on 2 cores it did not lower the syncs (1,340 against 1,370/s), and on ten
2-core machines p50 at 15,000/s was 28.7 ms against 19.5 ms (one run each, minutes apart).

## A timeout that exceeds the interval

On virtual machines a payment vote takes 6 to 9 ms. It missed the 6 ms round, and its decision waited for the next. Interleaved runs:

| Setting | Result |
|---|---|
| **Wait for the answers, at least 6 ms** (measured with a timeout of 20 ms) | Ten machines, HTTP/1.1: p50 24.3 to 22.8 ms. A hundred at 15,000/s: order leaders use 52-94% of a core before and 42-73% after. |
| A timeout of 18 ms | Three simulator tests failed; one because a leader with a full link no longer looked slow. **12 ms** passes them. |
| No full-batch rule | 300,000/s on one machine: p50 37-41 against 20-22 ms |
| A full batch of 40 KiB; of 5 KiB | A hundred machines: a fifth less CPU at participants, but p50 5 to 7 ms higher. One machine: up to 2.6 ms lower. |
| One unanswered batch per stream | A hundred machines at 15,000/s: p50 27 against 23 ms |
| An interval of 8 or 9 ms | 5 to 14% less CPU, 4 to 6 ms more p50, and no better tail on 2 cores |
| A gateway's round starts with the leader's response | p50 1.3 ms higher |
| The time for a round's input counts as part of it | p50 0.6 ms lower for 3% more CPU; worse on a saturated leader |
