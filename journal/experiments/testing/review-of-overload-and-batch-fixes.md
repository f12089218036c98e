# Review of the fixes of overload, batches and read timeouts

An independent tester, a model, tried 324897eb, 8e35ca5e, 330e1ec0, f69d65d4, 2bfb774c and c211cdcf on real processes, at bbb1578e.
No run lost data or gave a wrong answer. The machine was shared, with a load average of 70 to 140, so small differences in latency decide nothing.

## Finding: a read's longer timeout delays its failover

8e35ca5e sets a read's timeout to `AttemptTimeout << min(attemptCount, 3)` after any timeout. That also applies to an attempt at another node, and `attemptCount` includes failures other than timeouts.
A connection is replaced only when an attempt ends, so the [documented 2 s](../../../docs/reference/client-behavior.md#connections-and-routing) can become 6 s. The sequence of attempts is inferred from the code and the durations.

[`reads_wait_behind_balancer.py`](../../../e2e/cases/clients/reads_wait_behind_balancer.py) ran three builds of the client against one cluster at once. The table has each run's longest read.

| Clients and fault | This build | With that condition disabled | 67b5aa4f |
|---|---|---|---|
| HTTP/2 through a TCP load balancer, a zone cut off for 9 s | 6.1 to 6.4 s in four runs, 3.6 s in a fifth | 2.5 to 4.1 s | Over 9 s |
| HTTP/1.1 to ten endpoints without routing, a zone paused | 3.6 s in three runs | 1.6 to 1.9 s | 1.0 to 2.2 s |
| No fault | Under 0.9 s | Under 0.9 s | 1.1 s |

Through the generated HAProxy file, this build's reads took under 0.4 s with either fault, in one run. A further run with 960 clients saturated its cores, and was discarded.

## Without a finding

| Subject | Script | Result |
|---|---|---|
| HTTP/1.1 batches over TLS while the first zone is paused, cut off and killed | `clients/http1_batches_through_failover.py` | Four clean audits. At 15,000/s the longest waits were 412 and 419 ms, against 348 and 388 ms with the new selection disabled, with about twice the retries. |
| Batches of ten client configurations under five faults, compared with the feed | `clients/go_client_bursts_under_faults.py`, with `BatchSize` 100 and no race detector | 77,558 keys, no violation |
| Batches through gateways while the payment database has no quorum for 10 s | `core/batches_through_payment_outage.py` | Three clean audits. At 20,000/s the backlog ends after 5 to 7 s, as with 67b5aa4f. |
| A slow leader while the groups are spread, also without one member | `clients/slow_spread_leader_is_replaced.py` | Replaced within 0.4 to 0.6 s in 7 of 7 faults. On saturated cores the groups did not spread, which is a set-up failure. |
| Seven cases of `scenario slow` and `degraded`, at 2,000/s | | At most one election per group, and no wait over 340 ms. Three missed the p99, with 55, 66 and 199 ms; 67b5aa4f missed it in the one case that it ran. |
| A load in three shards, with or without paused leaders, and a peak at once | `core/peak_after_large_load.py` | Exact row counts in four runs. The longest wait was 113 to 163 ms, against 61 to 234 ms for 67b5aa4f. |

No changed test is weaker than before.

## Not tried

- A 429 from only one order group in an outage, which f69d65d4 targets. The payment outage affects all groups.
- Whether the slow leaders took the new branch of 330e1ec0.
- The goodput of an overload on two cores, and a peak after `import` on one core per node.
- A client with `BatchSize` over 20 counts as sending large batches even if each has one item.
