# Waits at a zone's return

**Problem.** On 100 machines at 120,000/s, checkouts waited 380 to 485 ms when a cut of 15 s ended.

The transfers of leadership were not the cause: the first began 0.7 s later, and each took under 20 ms. In the first 400 ms, most leaders' primary loops
had several steps of 20 to 60 ms. Pacing delays a follower's acknowledgements, which leaves three bursts unpaced:

- Until the first acknowledgement is released, Raft repeats an append of 512 KiB for each heartbeat.
- It then sends a window of 2 MiB.
- The last 4 MiB are not paced. At this rate, that is a large part of the lag.

Simulated with the [calibrated costs](../testing/simulator-costs.md), after a cut of 8 s; the longest wait in ms, one run each:

| Append, window, unpaced lag in KiB | 100 2-core nodes, 120,000/s | 15 1-core nodes, 20,000/s |
|---|--:|--:|
| 512, 2,048, 4,096 | 177 | 193 |
| 512, 2,048, 512 | 189 | |
| 512, 512, 512 | 90 | 131 |
| 128, 512, 512 | | 65 |
| **64, 512, 512** | 85 | 57 |
| Delaying the appends instead: 512, 2,048, 512 | 100 | 56 |
| The same with 128, 2,048, 256 | 82 | 53 |

The first version kept appends of 512 KiB. `TestCatchUpOfReturnedZoneDelaysCheckoutsLittle` also counts the requests through returning followers, and failed
with 253 ms. It has 114 ms now, and 390 ms with the old limits.

The model's wait was 40% of the real one before the change, and the change has not been measured on separate machines.

**Delaying the appends is the better design:** it paces all three bursts with less state, and keeps the large window. It would change the smallest cluster too, whose
figures were being measured. The chosen limits apply only to scaled-out clusters. They bound a follower's catch-up at 20 MiB/s instead of 80,
and replication at 512 KiB per round trip. The busiest group logs about 5 MB/s at 1.5 million checkouts/s.

Not simulated: snapshots. At 900,000/s the hot SKU's group fills its retained log of 32 MiB in about 10 s.
