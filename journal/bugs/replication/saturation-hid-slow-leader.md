# Saturation hides a slow leader

**Found by** two [slow-machine cases](../../decisions/testing/slow-machine-faults.md#what-failed) on a busy host, which waited 10 and 12 s, and by one run in which a leader was limited to 2 MiB/s after a follower had lost its disk.
A model reproduced both on six cores of a host whose load average was 47 to 270 on 32 vCPUs, with up to 20% steal time. No answer was wrong.

| Fault | The second release | This release |
|---|---|---|
| The same follower and leader faults, at 16,000 checkouts/s and as many reads | 0.3 to 0.5 s in six runs, and 10 s in one | 0.4 s in four runs, and 2.4, 6.1, 8.9 and 12 s |
| `scenario slow/bandwidth` and `degraded/bandwidth`, a leader | 1.4, 7.0, 9.2 and 10.5 s | 6.2, 6.2, 9.2 and 12 s |
| `scenario slow/cpu-payment` | 0.4, 0.4 and 2.2 s | 8.2, 9.3 and 9.9 s; with less data, 0.2 to 19 s in 11 runs |

The figures are the longest waits. Of the ten scenario runs with the full data that waited over 5 s, nine had no election. In the first row's traced runs, the leader was replaced after 0.3 s where the waits were short,
and after 2.8 s, after 4.3 s or never where they were long. Two of those runs already had waits of 2 s or more before the fault.

**Cause.** Inferred from the code and the simulator; the real nodes' allowances were not recorded. While a leader or its observer is [saturated](../../../docs/reference/overload.md#saturated-nodes), the detector excuses the leader's latency, whatever causes it.
On a shared host, waiting for a core counts as load. The retries then keep the nodes saturated. Simulated on separate machines, a leader with 2 MiB/s is replaced after 0.3 s with spare CPU,
after 1 s with a core four times slower, and not within 5 s with one six times slower. The second release keeps that last leader too.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Excuse a latency of at most 0.5, 1 or 2.5 times the member's load allowance | The simulated leader still stayed. |
| End [the longer allowance for silence](saturated-leader-silence.md) with the saturation, instead of letting it decay | In ten alternating pairs of `slow/cpu-payment`, 3 runs waited over 1 s instead of 6, but still up to 19 s. Sixteen simulated cases differed by at most 50 ms. An overload replaced a healthy leader in 3 of 48 seeds, against 1 in an earlier measurement. |

That longer allowance may have made this fault more frequent. The host's load varied too much to show it: without it, four runs waited 0.4, 0.8, 14 and 20 s.
On an idle machine with 32 vCPUs, `slow/cpu-payment` waited 123 to 135 ms with the second release and 129 to 141 ms with 000ae1d, in three alternating runs each.

**Partly fixed** by [placement by load](../../decisions/replication/leader-placement.md#placement-by-load): a saturated leader gives its groups to members that have room, whatever made it slow.
In the simulator, a leader six times slower with 2 MiB/s leads nothing after 5 s. On shared cores no member has room, so the bug remains there.

[Bounding the allowed silence by the iterations](outage-delayed-next-failover.md) made it rarer there: the leader stays in 4 of 18 seeds, against about three of four.

**Fix.** No bound on the round trip can work, because load lengthens it too. A leader now measures the delay that no load causes, and its probes carry that from cluster version 2 on.
Followers count what exceeds 60 ms and the successor's backoff as evidence, also on contended cores. It is measured only while load excuses the link, so it costs nothing otherwise.

| Part | Measurement | Simulated on two shared cores: the leader is replaced after | Before |
|---|---|---|---|
| A full link | TCP's round trip above its minimum, and the unsent bytes that the congestion window holds back | 0.25 to 0.75 s in 8 seeds, at 60,000/s and 2 MiB/s | 2 to 2.75 s in 6 of them, and not within 3 s in 2 |
| A stopped process | The share of 0.5 s in which a tick was overdue without CPU time or a wait for a core | 1 to 4 s in 4 seeds, with 80% stopped and cores four times slower | 7.5 s in one, and not within 8 s in 3 |

The link's queue was 100 to 300 ms only for the first 0.75 s. The leader then committed almost nothing, and its link was empty, so a slower rule would never see it.
On a real kernel, a token bucket of 16 Mbit/s gave 100 ms after 0.2 to 0.6 s of overload, and a receiver that read nothing for a second gave 6 ms.

Ten real nodes on two cores of a shared machine at 36,000/s, with `fault slow` at the order leader, one run each. The builds differ in other changes too.

| Fault | Before | After |
|---|---|---|
| `--bandwidth 16` | Replaced after 5.3 s; 117,634 checkouts failed at their timeout of 4 s | Replaced after 0.4 s; none failed, and the longest wait was 1.5 s |
| `--cpu 20` | Replaced within 1 s; 1.4 s | The same |

**Failed.** The queue's current delay is a sawtooth that a probe samples at its lowest, and three followers must suspect at once: 3 of 24 seeds took over 1.5 s.
With a maximum that decays at half the speed of time one did, and at a quarter none. The price is that one queue of about 120 ms on three links replaces a saturated leader.
Weighting late ticks changed nothing, since the followers' ticks were on time. The shorter of two consecutive ticks' stops: a period of 100 ms often has a second, short tick, so the evidence kept falling to 0, and a replacement took up to 8 s.

**Tests.** `TestSlowLeaderOnSaturatedSharedCoresIsReplaced`, `TestFullLinkCausesQueueDelay`, `TestOnlyRepeatedStopsExceedMarginOfExternalDelay`.

## Other waits and drops

- **Dropped messages in a connection storm.** Sixty nodes that started on one core dropped 575 peer messages with the second release, and 115 with this one. They were healthy after 9 and 8 s, then
  committed all of 500 checkouts, and dropped no more. The transport [discards a message](../../decisions/replication/failover.md) that has waited 1 s for a connection, and its sender repeats it.
- **903 ms after a lost zone** was not tried again.
