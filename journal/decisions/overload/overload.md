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

## Second design

That 91.5% did not repeat: further runs on two cores gave 20 to 35%, with up to 20 elections. The [event loop](../api/event-loop.md) bounded the
handlers and made `IsBehind` unnecessary. The ramp had also understated the capacity; it now runs until only half of the load commits.
Single runs on a busy host, while applying became cheaper too:

| Step | Capacity | Committed under overload | Elections |
|---|--:|--:|--:|
| Event loop, two processors per node | 9,000-9,600/s (old ramp) | 2,500-8,700/s | 0, 4 |
| One processor per group plus four: the kernel preempts for a heartbeat, Go does not | 18,300/s | 4,700/s | 0 |
| The standing queue replaced by a shorter horizon; a pause after a slow batch | 26,300/s | 11,600/s | 0 |
| Intervals that grow while ticks are late (`DelayPacer`); fewer resends and leader queries | 17,900-38,300/s | 16,300-25,100/s | 0 |
| No stall allowance after slow writes; earlier refusal while waiting for CPU; horizons of 100, 150 and 220 ms | 14,500-34,500/s | 11,500-26,800/s | 0 in seven runs, 6 in one |

`DelayPacer` alone took p50 on two cores from 84 to 48 ms at 5,000/s, and from 328 to 103 ms at 15,000/s. Its first version, proportional to the
mean delay of a tick, changed nothing: the kernel favors sleepers, so ticks are only 1 to 4 ms late on a saturated machine. It is now an integrator.

## Third attempt

A trace of every gateway at 0.5 s intervals showed three effects. The figures are from 8-core virtual machines, whose capacity on two
cores ranged from 3,000 to 52,000/s, so only large differences count.

| Observation | Change | Result |
|---|---|---|
| On a slow host the unqueued latency exceeded the 150 ms horizon, and the limit shrank to one batch. | Add 8 times the `DelayPacer` interval to the horizon (commit c98c69b) | **Removed.** Two runs on that host rose from 69 and 88% to 90 and 143%. On a fast host three runs fell from 71-85% to 40-70%, because waits passed the client's 500 ms. Medians of eight runs each: 65% without it, 63% with 4 intervals, 51% with 8, and 84% with a horizon of 110 ms, which ranged from 50 to 165% and was not adopted. |
| Clients that timed out moved to followers, whose stall allowance admitted 20,000 calls at once. | The group's rate counts towards a stall only for 1 s after a change of leader. | Kept; not measured alone |
| With 39,000 calls pending, the cluster committed a fifth of its capacity for 4 s. After 100 ms of silence a stream resent its whole backlog, and the participant decoded and answered each copy. | Resend only the newest batch. A gap reply, or a reply out of order, shows what was really lost. | Kept; not measured alone. It also replaced the scaled-out cluster's separate probe. |
| An attempt was aborted and retried after 1 s, even behind a backlog that was draining. | It now expires only if a participant is silent, or after 5 s. | Kept; not measured alone |
| The client gave each shed checkout a last attempt at its deadline, outside the retry budget. | It ends the checkout instead. | Retries fell from 2.7-3.5 to 0.3-0.4 million, and the time to a normal p99 from 4.5-5 to 3-3.5 s. The scenario's load is lighter for it. |

With all four kept changes, three alternating pairs on an idle machine gave 78, 79 and 81%, against 34, 50 and 64% before.

## Still open

Reading and refusing requests takes a fifth of the two cores, and fixed costs a third, so about 85% of the capacity is the ceiling. Batches of
1,000 are admitted whole, and those that then outlast the client's 500 ms are committed but never counted. The 1% of duplicates are single
requests to all ten nodes, and grow tenfold too; when they end, throughput doubles. The capacity is the best 1.5 s of the ramp, which has no checkpoint.

## Failover at 100,000/s

A batching client moves a group's traffic to any member, whose gateway has no history of it, and up to 54,000 checkouts got a 429. Telling only
the new leader's gateway was not enough, nor was telling followers of a reset connection: most learn of the failure from a pre-vote. Every member's
gateway now hears the group's rate twice a second, and at each change of leader.

## Longer batches

The share of fixed costs suggested longer intervals, with a horizon that covers them. Three scenarios ran at once on eight vCPUs each, at a
fixed capacity of 30,000/s. Cells are the committed percentages of single runs.

| Longest interval | Horizon | Committed | With the limit at least that of the last 1.2 s |
|---|---|---|---|
| 20 ms | 110 ms | 45, 51, 55 | |
| 20 ms | 150 ms | 53, 57, 63, 68, 68, 78, 86 | 62, 71, 74 |
| 35 ms | 150 ms | 64, 79, 79 | |
| 35 ms | 200 ms | | 75, 78, 80, 82, 91, 95, 115 |
| 50 ms | 200 ms | 76, 89, 100, 100 | 83, 83, 92, 94 |
| 35 ms; 50 ms | 250 ms | | 62, 78, 81, 108; 71, 84, 86, 89 |

40 ms and 200 ms were committed (571ca36), without the second history. At 50 ms, latency took up to 7 s to return to normal, so that interval fell
quickly after ten punctual ticks.

The gain did not carry over to the whole scenario, whose ramp sets the load. Alone on the machine it committed 40, 46, 54, 71, 74 and 80% of
28,000 to 45,000/s: the higher the ramp's best step, the lower the share, because the committed rate stayed at 17,000 to 26,000/s. The earlier
values gave 49 and 97% on the same day. Fixed capacities of 38,000/s (with 300,000 accounts) and 44,000/s gave 83, 83 and 35%.
In a profile, HTTP was 18% of the two cores, idle time 10%, checkpoints 9% and the Go scheduler 12%.
Applying cost twice as much per checkout as after the overload. The generator, which shares the processor's cache, is the suspect; that was not tested.

With three or four scenarios at once, 10 of 58 runs had elections, with old and new values. In the one whose logs were read, the generators were
saturated too, ticks were up to 650 ms late, and nothing committed for 7 s. No run alone on the machine had an election.

**The change was reverted.** Four alternating pairs of the whole scenario on another machine gave 60, 65, 283 and 176% with it, and 95, 77, 65 and 473%
without. The three values above 170% come from a ramp that a busy host slowed down, which is a weakness of the scenario. The experiments at a fixed
capacity had measured a machine that three scenarios oversubscribed.

## Switching settings within a run

Identical runs committed 36 to 86%, so comparisons of whole runs had mostly measured the host. A probe on the nodes' two cores showed why: when its memory
latency rose by a quarter, the committed rate fell from 40,000 to 16,000/s. Applying and checkpoints were only a quarter of the CPU time, and the
fixed costs take any slowdown first. The probe was no slower during the overload than before it, so the generator's cache use is not the cause.

Instead, all processes switched each setting at random every 2 s, during overloads of 70 and 100 s. The figures are a regression over the differences between
neighboring periods, with one standard error. A control that changed nothing measured -12 and -11%, so smaller effects than those mean nothing.

| Setting | Committed rate: 270 periods | 155 periods |
|---|--:|--:|
| **Twice the interval between log entries** | +24 ± 5% | +27 ± 5% |
| Twice the pause between polls | | -3 ± 5% |
| Three times that pause, on nodes without large batches | +11 ± 5% | |
| A third of it on the others | -4 ± 5% | |
| A horizon of 230 ms; 190 ms | +12 ± 5%, and more answers after 450 ms | +1 ± 5% |
| A limit of at least that of the last 1.2 s | 0 ± 5% | |

Only the first was kept. It also lowered the mean latency by 15 ms. The interval grows beyond that of the polls only in the upper half of its range, so a node that is briefly late is not affected.
Three rounds of the whole scenario on a busy host committed 14,000, 28,000 and 15,000/s before, 29,000, 34,000 and 28,000/s with it, and 32,000, 32,000 and 22,000/s
with three times the interval. The ramp's capacity rises too, so the share does not rise as much. In five alternating pairs on a quiet machine, the median
rose from 33,750/s (23,100 to 39,600) to 41,100/s (35,600 to 41,800), and the share from 64% (50 to 80) to 76% (63 to 88).

Three of the six overloads of 100 s had elections. In two, a leader's log writer had waited 150 ms for CPU, which counted as a stalled disk. That allowance now grows
with the `DelayPacer` interval, and five overloads of 70 s then had none. In the third, the leader's whole process was paused for 295 ms, which no follower can tell from a failure.

## Fewer messages

Under overload the ten nodes made 7,000 socket writes a second, at about 80 µs each with the wake-ups: for 5,000 Raft messages, 2,500 batches of
forwarded calls and 1,300 of their answers, 1,500 stream messages, and up to 1,500 leader queries with as many hints. The queries are waste, because a group's normal
latency then exceeds the 60 ms at which it is suspected.

| Setting, switched within runs (155 periods) | Committed rate |
|---|--:|
| A later suspicion while the node waits for CPU | +24 ± 6% |
| Three times the pause between polls, on nodes without large batches | +17 ± 6% |
| No heartbeat after an acknowledged append | +14 ± 6% |
| Stream batches at the `DelayPacer` interval | -7 ± 6% |
| A horizon of 220 ms | +11 ± 5%, and 70 ms more latency |
| **A control that changed nothing** | +17 ± 6% |

The control shows that the standard errors are too small. One of the five runs had two elections, while the generator was 39 ms late too.

Commit 1a9e817 has the first two, with a longer interval between queries in place of the later suspicion. It made 21% fewer writes. Five alternating pairs
committed 30,200 to 52,400/s (median 40,400; 54 to 95% of the capacity) with it, and 23,500 to 42,900/s (median 35,800; 51 to 98%) without.
Three pairs on another machine, at a fixed capacity, gave 63, 73 and 1% with it and 101, 75 and 54% without; in the last pair the generator was 50 and 840 ms late, and the second run had three elections.
**It was reverted:** the gain is within the noise, and it adds latency on every starved node that leads no order group.

The capacity itself is not sustained. Offered exactly that rate for 10 s, the cluster committed 36, 76, 97 and 99% of it; offered ten times as much, in alternating
runs, 43, 78, 82 and 117%. The host withheld 1 to 32 s of CPU time per run. Two of those four overloads needed 5.5 and 6 s to return to a normal p99.
The scenario keeps its definition, because a sustained capacity would be a lower bar.

On that day the recovery was slower for every commit: 6, 7 and 7 s for 57fddc4, whose earlier runs needed at most 4 s, alternating with 3, 4 and 6 s for 6e74700. The cause was not found.
