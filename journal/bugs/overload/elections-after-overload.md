# 66 elections after an overload (not reproduced)

**Found by** reading the logs of one run of `scenario overload`, on [a build with an earlier load allowance](../../decisions/overload/admission.md#after-the-load-allowance). A model tried to repeat it on the second release and on this one.

**Measurement.** Ten nodes shared two cores of a host whose load average was 74 to 143 on 32 vCPUs.

| Attempt | Runs per release | Elections |
|---|--:|---|
| `bench` offers 250,000/s in batches for 8 s; then one checkout a second for 30 s | 2 | None during the load or after it. Each later checkout was answered within 200 ms. |
| `scenario overload --capacity 35000` | 2 | None |
| A stalled disk of the host, which was the guess: all ten logs stall for 3 s of every 4.5 s, for 45 s under light load, on four cores | 1 | None, also in the following 23 s |

The scenario committed 29 and 41% of the given capacity with the second release, and 32 and 63% with this one. Other work used the same cores, and the generator was 3.6 to 4.7 s late, so those shares measure the host.
Every audit passed. In one of the four `bench` runs, the second second had only 4,150 commits, against over 50,000 in the next.

**Cause.** Unknown for the 66 elections. No fix was made.

**Still open.** An overload can [replace a leader at its start](../replication/saturated-leader-silence.md) (`TestSuddenSaturationReplacesLeaderAsExpected`).
`TestSaturationDoesNotKeepReplacingLeaders` also counts the elections of the 2 s after an overload.
