# A returning zone delays healthy nodes on shared cores (open)

**Found by** `scenario failover/kill-zone` on six vCPUs, with waits of up to 3.9 s and failed requests. A model then tested [the suspected cause](../../decisions/replication/failure-detector.md#open).

**Measurement.** Ten nodes and `bench` shared four cores, at 15,000/s over HTTP/1.1 to the other zones' nodes. A zone that led nothing was killed, and restarted 3 s later.
Other work kept the host's load average at 80 to 107 on 32 vCPUs, also on those cores. Steal time was up to 9%. The longest wait after the restart, in ms:

| The zone restarts on | The second release | This release |
|---|---|---|
| The same four cores | 417, 1,568, 2,467, 2,912 | 286, 794, 1,847, 3,245 |
| Two other cores | 266, 296, 630, 852 | 166, 516, 1,239, 3,307 |

No run had an election, a wrong answer or an unanswered checkout. In the run with 3,307 ms, other work had filled the four cores before the restart.

**Cause.** A shortage of CPU. The four returning nodes used 1.2 to 1.6 core-seconds in their first second, and the four cores were then 3 to 7% idle.
Waits of over 500 ms make HTTP/1.1 clients [close and reopen their connections](../../decisions/replication/failover.md#a-slow-zone-failover-the-clients-connections), which probably prolongs them.
In the load simulator the same return gives 38 and 52 ms on separate machines, 85 and 101 ms on three shared cores, and 340 and 467 ms on two.

**Failed attempts.** On two simulated cores, sending no second copy of an unacknowledged append gave 280 and 485 ms, and [the smaller bursts](zone-return.md) of scaled-out clusters 281 and 706 ms.
Pacing the replay was not tried: it would keep a group without its fourth and fifth replicas for longer, also on separate machines.

**Test.** `TestZoneReturnOnSharedCoresDelaysCheckoutsAsExpected`, an expected failure. It requires 150 ms on separate machines.
