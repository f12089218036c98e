# Receivers drop duplicated requests and responses

**Problem.** `precondition_failed`, `writes_stopped` and the count of a bulk creation say that no copy of a request was executed. A gateway
learns that by counting one refusal per copy. A duplicated refusal counted twice, and a duplicated request could be both executed and
refused, so an applied `PATCH` answered 412 (seed 702696). The simulator then stopped duplicating those messages, although the fault model includes them.

| Option | Result |
|---|---|
| Number the copies, and echo the number in each response | The first plan. It covers duplicated refusals only: both executions of a duplicated request have one number. |
| Store the IDs of applied patches in the group | Exact, but it changes the stored state, needs an expiry, and covers only patches. |
| Requests name the receiver's process | One more round trip at each first contact, so after a failover too. |
| **An ID per message, a filter in each receiver, and the receiver's uptime in its responses** | Chosen. It covers every operation, and costs nothing per request. |

The filter is lost at a restart. A response from a process that is younger than the call therefore proves nothing about its copy, and such
a call gets 503 where it would have got one of the three answers. Both durations are monotonic, so no clocks are compared.

**Cost.** 8 bytes per `Requests` message and 16 per `Responses` message. A set of IDs took 820 ns per message, and bitmaps for blocks of 512
IDs take 154 ns (`BenchmarkDuplicateFilter`; one run each, on a machine with a load average above 20).

**Tests.** `TestDuplicatedMessageDoesNotRefuseAppliedPatch` (three cases) and `TestDuplicatedRefusalCountsForOneCopy` (four) failed in every
case before the change. The simulator now duplicates every kind of message.
