# A simulator with costs

**Problem.** Six designs for overload were tuned against noise: a control that changed nothing measured 17%. Large clusters could
be tried only a few times.

**A second package.** The first simulator hashes every replica's state after each entry, keeps sorted slices as tables and a
bit per node in 32 bits. None of that reaches millions of checkouts or 1,000 nodes, and its random delays are what finds bugs. `loadsim` shares the engines and nothing else.

**Parallel and deterministic.** Each machine has its own event queue and random source. They advance independently for the least
network delay, and then exchange events in a fixed order. 950 nodes at 1.5 million checkouts/s took 190 s for 2 s on a busy host.

**Speed.** Half of the time was the store's maps. Tables that the workload never reads are now charged for and discarded. Letting followers
skip their entries would gain more, but would run other code than production does.

## The first release's failures

With the pacers and the old admission, ten nodes of 2 cores, 15,000/s. The real figures are from small machines at 10,000/s.

| Fault at one leader | Real | Simulated |
|---|---|---|
| 80 ms of delay | p50 from 38 to 240 ms, no change of leader | From 8.5 to 168 ms, no change of leader |
| 100 IOPS | p50 125 ms | 36 ms |
| 20 Mbit/s | Waits of 7 s | 130 commits/s in the second second; waits reach the clients' limit of 3 s |
| 10% loss | Waits of 2.2 s | Waits of 450 ms, and five changes of leader |
| Three times the capacity | Half of the capacity (tenfold, batched) | 229,000, 151,000, 6,700 and 0 commits in four seconds |

## Wrong models

- Loss with fast retransmits alone gave a p99 of 19 ms at 10%. What hurts is the window of four segments, which leaves nothing
  to reveal a lost retransmission before the 200 ms timeout.
- Client sockets were first read for 2 ms per iteration. The real loop reads 256 KiB from each connection, which starves the
  replicas on its thread; only the faithful version showed that.
- Shared cores were first given to threads for a whole iteration in turn, so followers waited behind a leader's 30 ms. The kernel preempts;
  an iteration is now stretched by the number of runnable threads.

## Calibration

Costs from the microbenchmarks gave 0.95 cores at 15,000/s, and the real nodes used 2.05 (steal time 0.4%): caches are cold after
each wake-up. With fixed costs 2.3 times as high the simulator gives 1.64 cores, and 3.5 against 4.9 at 100,000/s (steal 1.3%). The rest is
presumably checkpoints and garbage collection, which are not modelled.

## Calibration to virtual machines

`NewSmallVMCosts` came from microbenchmarks, and predicted p50 22 and p99 35 ms for 450,000/s on 100 machines, which measured 39 and 88.
The scenarios still use it. `NewMeasuredVMCosts` adds the following, fitted in four steps to the runs below:

| Addition | Reason |
|---|---|
| The tunnel as a process that competes for the cores: 140 µs per wake-up, 25 µs per packet, 3 µs per KiB | It is half of a leader's CPU time, and cheaper per packet when it is busy. With 40 µs, a generator could not send the measured 15,000/s over HTTP/1.1. |
| Speeds that differ by 2 times, with steal time on the slow machines | With equal machines, p99 at 450,000/s is 40 ms instead of 52. |
| A delay after idleness, of a tenth of its length | An idle checkout took 10 ms instead of 19.5. This fits that figure; its cause is unknown. |
| Cheap accesses to recent rows | In `BenchmarkApply/hot`, a leader needs 0.62 to 0.68 µs per prepare with 3 inventory groups, and 0.37 to 0.52 with 16. Charging all rows alike saturated the hot SKU's leader in every design. |
| TCP's delayed acknowledgements; page faults of large writes | Sparse streams; [a zone's return](../replication/zone-return.md) |
| The Go client's combined writes and use of followers; bench's reads; rounds as a pipeline | The product had changed. |

Latencies are p50 / p99 of checkouts in ms, and CPU is percent of one core of a leader's machine. Each simulated figure is one run of 1 s. Its ten machines
have equal speeds; among its 100, the hot SKU's leader is slow (`-hot-quantile 0.85`), as the real one was.

| Run | Measured | Simulated | CPU, measured | CPU, simulated |
|---|---|---|---|---|
| Ten 2-core, idle | 19.5 | 18 | | |
| 15,000/s | 22-27 / 30-40 | 23 / 30 | 60-73; followers 33-39 | 71; followers **21** |
| The same, HTTP/1.1 to random nodes | 21-31 / 34-50 | 26 / 33 | | 101 |
| 60,000/s to the leader | p99 38 on a fast leader, overload on a slow one | 47 / 74; p99 65 on a fast leader | 116-155 | 139 |
| The same through followers | | 52 / 72 | 124 | **84** |
| Ten 1-core, 15,000/s, simulated with `-direct` | 17 / 32 | 19 / 24 | 62 | 63 |
| The same at 25,000/s | p99 91 | 26 / **37** | 76 | 64 |
| 100 2-core, 15,000/s | 23 / 36-39 | 22 / 41 | Order 42-73, inventory 73-107, payment 46-69 | 40-64, 63-79, 47-59 |
| 300,000/s | 31 / 55 | 30 / 52 | 77-108, 124-131, 79-110 | 72-92, 104-142, 87-102 |
| The same with `FullBatchBytes` of 40 KiB, not used for fitting | 38 / 64 | 44 / 65 | | |
| 450,000/s | 39 / 88 | 32 / **52** | 88-138, 128-141, 81-126 | 63-105, 122-157, 96-119 |
| HTTP/1.1 to random nodes, 70,000/s | 48 / 103 | **33 / 60** | 82-127 | 88-122 |
| A zone cut at 120,000/s: longest wait | 464-587 | **301**, without the requests sent to that zone | | |
| Its return | 380-485 | **177** | | |

**Near saturation, real tails are 1.7 to 2.5 times as long.** Checkpoints, compaction and garbage collection are the presumed cause, and matter most on one core.
Ten nodes at 60,000/s are the exception: the model is too slow there, for an unknown reason.
The cost of a packet in a saturated tunnel is the least certain constant, since wake-ups dominate all these runs.

## Predictions for the second release

```sh
predict() { go test ./internal/testing/loadsim -v -run TestPrediction -measured-vm -ramp-up 1s -seconds 1 "$@"; }
predict_100() { predict -nodes 100 -payment-nodes 25 -generators 6 "$@"; }
predict_300() { predict -nodes 300 -payment-nodes 75 -generators 24 "$@"; }
predict_950() { predict -nodes 950 -cores 1 -payment-nodes 630 -inventory-groups 16 -generators 50 -ramp-up 750ms -seconds 0.5 -interval 500ms "$@"; }
```

| Command | Simulated checkouts |
|---|---|
| `predict_100 -hot-quantile 0.85` | p99 41 ms |
| `predict_100 -hot-quantile 0.85 -rate 450000` | p99 52 ms |
| `predict_100 -rate 150000 -unrouted -generators 24` | p99 about 65 ms |
| `predict_100 -rate 270000 -ramp-up 500ms -fault cut -seconds 2 -fault-seconds 4` | Longest wait 321 ms; 84 ms at the return |
| `predict_300` | p99 41 ms |
| `predict_300 -hot-quantile 0.5 -rate 1350000 -ramp-up 600ms -seconds 0.5 -interval 500ms` | p99 56 ms |
| `predict_950 -payment-nodes 670 -seconds 1 -interval 1s` | p99 45 ms |
| `predict_950 -hot-quantile 0.5 -rate 1500000` | p99 72 ms; 123 ms with `-hot-quantile 0.85` |
| `predict_950 -hot-quantile 0.5 -rate 1500000 -fault degraded -fault-seconds 2` | p99 70 ms again after 1 s |
| `predict_950 -payment-nodes 670 -rate 900000 -ramp-up 500ms -fault cut -seconds 1 -fault-seconds 2` | Longest wait 459 ms; 136 ms at the return |
