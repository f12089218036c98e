# Three runs of five workloads

Each of the day's changes had passed its workload once. This repeated five of them on 288baef5, on an otherwise idle 32-vCPU machine.
40 GiB were touched and freed first, because a fresh machine's first load had always been slow.

| Workload | Goal | Met |
|---|---|---|
| One core per node | 120,000/s at a p99 of 50 ms | 2 of 3 |
| A paused zone at 90,000/s | No wait over 1 s | 2 of 3 |
| 15,000/s | A p50 of 10 ms on 1.5 cores | The latency in 2 of 3, the cores in none |
| Retail | 200,000/s at a p99 of 50 ms | 1 of 3 |
| Sell-out | 100,000/s at a p99 of 50 ms | 3 of 3 |

47213b0 ran before each round, with one core per node at 120,000/s. Its p99 was 21, 20 and 17 s, with 0.7 to 1.0 million errors. It did not run the other workloads here.

**The third round was slow, and the cause is unknown.** Steal time stayed at 0.2% or less, but the same work cost 10 to 16% more CPU in its first three workloads, even at 15,000/s.
That suggests a slower host, or a disk that earlier rounds had left busy; neither was measured.

With the paused zone, that round had a median of 114 ms and waits of 16.5 s, about the length of the pause. So 90,000/s is probably near what the remaining nodes can carry, and beyond
that the backlog lasts until the zone returns. Single passing runs had hidden this. An [overload](overload-after-placement.md) still loses most of its goodput, which may be the same mechanism.

## The other three workloads

These ran on 7ec228fd, the first two below their goals' rates.

| Workload | Rate | Runs |
|---|--:|---|
| Standard, 120 s (goal 600,000/s) | 350,000/s | p99 295 and 672 ms, both with over 6% steal time, which decides nothing; then 42 ms |
| Two cores (goal 60,000/s) | 42,000/s | p99 47 and 70 ms |
| 6 ms between zones (goal: a p50 of 25 ms) | 15,000/s | p50 24.8, 25.1 and 24.8 ms |
