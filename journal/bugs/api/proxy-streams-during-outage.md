# One group's outage blocks a Go client's other checkouts through HAProxy (partly fixed)

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** One of three order replica sets lost its quorum while one Go client sent 3,000 checkouts/s through the proxy. Only 33 to 59% of the healthy groups' checkouts committed within 1 s.
On a more heavily loaded host, that share fell to 0% within 15 s, with and without [the cancellation of abandoned requests](proxy-kept-abandoned-requests.md). At the nodes it was 100%.

**Cause.** HAProxy allows 100 streams per connection, and the client opens eight. The proxy keeps each of the failed group's requests while its client waits, so those and their 1,600 retries/s occupy every stream.

**HTTP/1.1 clients fill the proxy's 4,000 connections in the same way.** A model killed one of two order replica sets, and sent it 500 checkouts/s with a timeout of 30 s. The proxy held each for up to 24 s.
From 10 s on, none of the other group's checkouts on new connections committed within 1 s, in two runs and in one of the second release. They all committed, after up to 24 s. With a timeout of 500 ms, all did within 150 ms.
With two of the set's nodes left, the healthy share was at least 70% in one run. No further fix was tried.

**Failed attempts.** The figures are the healthy share in the last 15 s of each run, on a host with a load average of 50 to 95 on 32 cores.

| Attempt | 3,000/s | 1,500/s |
|---|---|---|
| 1,000 streams per connection, and at most 1,000 requests in `slow-retries` while 3,000 are in progress | 89, 67, 93% | 4, 22, 98% |
| The same, with higher `tune.pool-*-fd-ratio` values, so that the hops keep reusing connections | 90, 51% | 58% |

With more streams, the proxy resent about 20,000 copies/s to the failed group, and its threads were 9 to 20% idle. One client could thus slow every other, so the change was dropped.

A circuit breaker from slow health checks (no member has led for 5 s) was judged on paper. The streams fill before it opens, it misses a failed payment group, and it would refuse everything for a group that a resize has retired.

**Fix.** A request that is resent at an age of over 4 s shows an outage, and not a stall. For the next 10 s, at most an eighth of the connection limit waits in `slow-retries`, and further requests get 503
after their first three attempts. That needs no state per group, since a healthy group's requests do not get that old. It also bounds the copies that made the first attempt fail, so a connection now has 1,000 streams.

All order nodes were killed, their clients had a timeout of 30 s, and another client read an account ten times per second on new connections. One run each:

| Checkouts/s | Before | After |
|---|---|---|
| 500 | No read succeeds from 8 s on | All 230 succeed |
| 2,000 | Not run | Few succeed from 2 to 9 s, then 8 to 10 in each second |

The Go client's run with three replica sets was not repeated.

That rule needs about 5 s to see an outage, so over 800 requests/s filled the proxy until then. A lower threshold would shed the requests of a 2 s stall.

**Cost.** During one group's outage, another group's request that needs a fourth attempt can get 503.

**Tests.** `TestWaitingRequestsAreLimitedInOutageButNotInStall` and `TestUnavailableGroupOccupiesStreams`. `TestUnavailableGroupOccupiesConnectionsAsExpected` is the expected failure of the first seconds.

## Sooner, from health checks

**Fix.** Each replica set has a backend whose checks need six failures, 10 ms apart. That takes 50 ms for a node that refuses connections, and 3 s for a silent one, so a stall of 2 s never counts.
While a set has no majority and three quarters of the connections have a request in progress, a request gets 503 after its first round.

The second hop also refuses with 423, which the first turns into 503. It had resent each 503 five times, and that made the proxy slower as an outage went on:
at 2,500/s the healthy groups' p50 rose to 500 to 670 ms after 10 s, against 57 to 350 ms with 423, in one run each.

One of two order replica sets failed. It had half of the customers, whose HTTP/1.1 clients had a timeout of 30 s. In the next 12 s, another client sent 240 checkouts to the healthy set, on new connections and with a timeout of 0.9 s.
The table has those that committed. Fifteen nodes, the proxy and the clients shared four cores of a busy machine. Each figure is one run, and all but the first row have 1,000 connections and 1,000 checkouts/s.

| Fault | Before | Other checkouts as evidence | **Health checks** |
|---|---|---|---|
| Five nodes killed, 4,000 connections, 2,500/s | 56 | | 240 |
| Five nodes killed | 40, 41 | 240, 240 | 240 |
| Three killed | 240 | | 240 |
| Five paused for good | 42 | | **39** |
| Five paused for 2 s: responses with 503 | | **403** | 0 |
| All nodes, or all payment nodes, paused for 2 s: responses with 503 | 0 (all nodes) | 0 | 0 |

**Rejected.**

- Other checkouts as evidence: refuse while the proxy is crowded and checkouts have committed without a pause for 5 s. It does not depend on how the nodes fail, but sheds in one replica set's stall of 2 s.
- A higher default limit, by calculation: each waiting request has three descriptors, so 3 s at 7,500/s need 68,000, and the proxy must start under a hard limit of 16,384.

**Still open.** Silent nodes, as after a power failure, look like a stall for 3 s, so over about 1,300 requests/s fill the proxy. A group whose nodes answer their checks still takes 5 s.
Once it is full, established connections recover first: it admits 200 new ones per second, so the fourth row's client still waited behind the others after 12 s.
Each request also still takes its first 750 ms, so about 4,000/s keep it full.

**Cost.** Two more checks per second and node. While any replica set is down, even one that a resize has retired since the file was written, a crowded proxy also refuses in another set's stall.

**Tests.** `TestCrowdedProxyRefusesWaitingRequestsOnlyWithoutMajority`, `TestRefusalInOutageIsNotResent`, and `TestSilentNodeCountsForMajorityDuringStall`, which checks the file's timeouts.

**A regression of the majority checks.** An independent tester (a model) shrank a cluster, removed the freed nodes, and kept the old file. It then saw a lost majority for good, and refused 510 to 563 of about 2,420 requests in a stall of 2 s.
That evidence now counts only for 30 s after all sets last had a majority (the case `former set` of `TestCrowdedProxyRefusesWaitingRequestsOnlyWithoutMajority`).
