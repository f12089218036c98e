# The remaining defects that 67b5aa4f had without a known issue

A model tried each on the current code. Real processes ran on two cores, unless a row says otherwise, of a shared machine whose load average was 30 to 290. Their times are therefore only comparable between alternating runs.

| ID | Subject | What ran | Verdict |
|---|---|---|---|
| U54 | An outage delays other groups' batches | The gateway's model | [The 429s are fixed](../../bugs/overload/outage-refusals-shed-other-batches.md), and the later 503s no longer show. The wait in the first 2.5 s is open. |
| U55 | One client sheds others | The load simulator | [Open](../../bugs/overload/flooding-client-shed-other-shoppers.md): it needs an identity per client. |
| U62 | A just-saturated link | The load simulator, with two changes of the detector; real TCP statistics | [Open](../../bugs/replication/just-saturated-link-kept-leader.md), also with the default groups |
| U47 | Late expiries on starved nodes | The load simulator, also with a smaller window | [Open](../../bugs/overload/starved-nodes-delayed-expiries.md), where hardly any checkout is timely |
| U58 | Waits in a rolling upgrade | Nine rolls from 67b5aa4f, by zone, at 8,000/s. No request failed or stayed unsent. | Partly fixed by [the prefault's pause](../../bugs/storage/prefault-stalled-first-checkouts.md). In alternating runs the roll's longest wait was 3.8, 2.4 and 1.4 s before, and 0.7, 0.4 and 0.4 s after. The rest is that of any zone's return on shared cores. The 2 s on 40 machines were not tried. They came at the first change of leaders, so a cold successor is the guess. |
| U57 | Waits in a resize | `resize-benchmark.py` from 10 to 20 nodes and back, with 600,000 orders at 4,000/s, after that fix. No request failed, and both audits were clean. | Open, and the cause is not established. On four cores the longest waits were 570 and 463 ms, and 5 of 11 and 23 of 23 other seconds had a p99 over 50 ms, against 2 of 10 before. On two cores they were 3.9 and 1.1 s, the former before any cutover. 30 million orders, which need 52 GB, were not tried. The load simulator cannot resize, so [its test](../../bugs/topology/resize-misses-latency-goals.md) shows only the long cutover. |
| U45 | Refusal beside intact copies | The simulator | [Open](../../bugs/recovery/three-corrupt-logs-stop-group.md). The two parts about early releases were not run. |
| U28 | No hard bound on memory | 20,000 carts/s of 100 lines were offered for 40 s, with 100,000 in flight and the payment database paused for 20 s. | Not reproduced: the nodes peaked at 502 to 872 MiB. There is still no hard bound. Neither a cgroup nor 168 million orders were tried. |
| U24 | A restarted node stays `recovering` | 41 kills and restarts at 5,000/s: plain, with a reboot, or with an empty disk | Not reproduced. The cluster was healthy after at most 2.3 s, and all 500,000 checkouts committed. Broken snapshot streams were not tried. |
| U46 | Repeated elections around overloads | 40 seeds of the load simulator: 40,000/s for 4 s on two slow shared cores, and then 45 s at 200/s | Not reproduced: no leader changed. |
| U30 | Stalls shortly after the start | 32 alternating runs, also without the prefault | [Fixed](../../bugs/storage/prefault-stalled-first-checkouts.md) |
| U59 | 503 in the first load | Ten nodes with 400 ms of delay | [Fixed](../../bugs/tools/load-outlasted-timeouts.md) there. Neither the load nor a resize ran on 1,000 nodes. |
| U56 | A resize invalidates cursors | A unit test | [Open](../../bugs/topology/cutover-invalidates-list-cursors.md) |
| U49 | Cancellations need the payment database | The simulator | [Open](../../bugs/recovery/cancellations-need-payment-database.md): it is the price of detecting their rollback. |
| U20 | Keys belong to a customer | Nothing | A scope, and no defect. The customer is in the request's path, so another one makes another request and not a retry. A global key would let one customer's `cart-1` refuse or reveal another's, and would change the released meaning of stored keys. A storefront must keep the customer across retries. The card processor bounds the captures of one authorization, but the second order does commit. |
| U50 | Three narrower promises | Nothing | Scopes, and no defects. Linearizability composes: if each customer and each SKU is linearizable, so is any history of reads and writes of single ones. It promises no snapshot over several requests. A read that overlaps the report of an outcome may precede it, and each later one sees both rows. The prepare has the whole charge on a majority and can only commit, so it survives what the promise requires. |
| U31 | One `stock_not_conserved` on 100 machines | Nothing, since the data is erased | Probably a false alarm, and no longer decidable. [The audit overlapped 115,453 checkouts](../../bugs/tools/sharded-audit-blamed-stock-for-writes.md), which gave the same output in 3 of 3 local runs whose data was clean. Such an audit now reports `not_idle`. |
| U65 | The payment groups of `dev` from 24 cores on | Nothing | Fixed: the command reference said 2, and now says 3, as `selectGroupCounts` does. |
| U66 | The rolling upgrade's test could skip | Nothing | Fixed by e5192d4f: `buildRevision` fails in CI without the release's commit. |

## The remainders of partly fixed defects

A model compared each with the manual. The limits were judged by reading, and nothing ran for them.

| ID | Remainder | Verdict |
|---|---|---|
| U7 | Two wrong clocks among three heard members | [Open](../../bugs/commit/one-clock-moved-group-time.md): a wrong answer |
| U51 | A doubt delays carts that do not need its units | [Open](../../bugs/commit/waiting-carts-withheld-other-sku.md#what-stays-open) |
| U53 | A link whose delay rises twice | [Open](../../bugs/overload/varying-link-delay-shed-checkouts.md): the manual has the rule, but also says that a slow link is no overload. |
| U13 | A container without its `/dev/shm` | A limit: [each restart counts as a reboot](../../../docs/operating/deployment.md#install). |
| U17 | A retired machine has the tokens | A limit: only its key is promised to be useless, and [its disk is to be erased](../../../docs/operating/deployment.md#replace-a-machine). That step now also says to rotate the tokens otherwise. |
| U28 | No hard bound on memory | A limit: [1,900 MiB holds unless a backlog fills the heap](../../../docs/internals/storage.md#memory). |
| U41 | A downgrade during `finalize-upgrade` | A limit: the old binary can return [in the step before that command](../../../docs/operating/deployment.md#upgrade). |
| U43 | A leader change restarts a long backup | A limit: [at most ten times](../../../docs/operating/backup.md#back-up). |
| U44 | A failed or slow snapshot restarts | A limit: [it starts from the beginning](../../../docs/internals/storage.md#snapshots), and no duration is promised. |
| U59 | Large concurrent bulk requests get 503 | A limit: any request without an outcome in 5 s does, and [a bulk creation is then repeated](../../../docs/reference/api.md#admin-endpoints). The fixed load has not run on 1,000 nodes. |
