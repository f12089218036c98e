# The status page's verdict comes from measured outcomes

It replaces the rules in [the previous fix of the verdict](../../bugs/tools/status-page-verdict.md).

## Problem

The headline came from readiness, which is a load balancer's threshold: a node is unready if a half of its probes' paths miss 500 ms.
With `bench --rate 200` on `dev`:

| Fault | Headline | Commits per second |
|---|---|---|
| 60 nodes, the set of `order-0` and `inventory-0` cut off | "Checkouts fail", and no commits "reach zones a, b, c" | 76 |
| 60 nodes, the set of `order-5` cut off | "Checkouts fail at" its five nodes; the cause blamed every order group and all zones | 181 |
| `hold-decisions --delivery` | "Some checkouts fail" | 200, with no failure |
| 150 ms of delay | "Some checkouts fail", with 17 to 44 commits per second shown | More: a commit whose request had timed out counted nowhere |

## Causes and changes

- **Probes decided the headline.** While any checkout is decided, it now comes from the requests' outcomes. Probes explain it, and give the headline only when nothing is decided.
- **Commits were counted as 201 responses.** A commit that outlasts its request appears as a timeout and a replay. The order groups now count their commits.
- **A late probe looked like a cut.** A path is now down only with a known cause: no leader, storage errors, a reported problem or a cut.
- **The probes of both sides of a cut were merged,** so every group and node seemed to fail. Each probe now says whether its leader has responded at all, however late.
  Nodes outside the largest component of those links are cut off, and their probes are left out.
- **`writes_stopped` counted as a decision,** because failures were a list of two names. The class now follows from the status code.
- **Rates covered one second,** in which a slow cluster can decide nothing. They cover three.

## Rejected

- *Counting late responses at the gateway* instead of commits at the coordinator: a late response does not say whether it answers a checkout or a read of its key.
- *Links from answered probes alone:* with 300 ms of delay none is answered, and every node would be cut off.
- *The failing share of distinct checkouts.* Retries inflate the share of requests: in the second case it rose from 18% to 54% in 7 s, while 10% of the checkouts failed.
  Telling retries apart needs a sample of keys on the checkout's path. The page says that retries are included. Its first version headlined only the requests' share,
  which a screenshot showed to be misleading, so the headline also has the probes' estimate of the checkouts that need a group that is down.

## Result

| Fault, after 10 s | Commits per second, of 200 | Estimate of the page | Nodes named |
|---|---|---|---|
| The set of `order-0` and `inventory-0` cut off | 71 | 56% cannot commit; carts with several lines and the hot SKU make it 65% | Those five |
| The set of `order-5` cut off | 178 | 11% | Those five |
| The set of `payment-0` cut off | 131 | 33% | Those five |
| `hold-decisions --delivery` | 200 | Transactions stay in doubt | |
| 150 ms of delay | 58, of which 27 got their 201 | 99% of requests fail, nearly all with 429 | |

For the first 4 s of a cut, the page reports only late probes. The `status` command prints the same verdict when a probe fails.
