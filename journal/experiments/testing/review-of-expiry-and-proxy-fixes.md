# Review of the expiry deadline, the proxy's outage checks and the timestamp checker

An independent tester, a model, ran all of this on four cores of a busy machine. It found one regression, which is mostly fixed, and no wrong answer.

## The deadline of a queued expiry (3df3b782): no measurable net gain

`holdcheck --check-delays --duration 15s --rate 300` ran against `dev` with two order groups and one inventory group. The builds with and without the change ran at the same time on the same cores, beside other tests.
Cells have the value before, then after, and counts are sums over the runs. A run has 4,500 requests for holds.

| Further flags | Between zones | Runs | Late expiries | Holds over 1 s | Longest hold, s | 503 |
|---|---|---|---|---|---|---|
| `--customers 200` | 2 and 10 ms | 1 each | 0, 0 | 0, 0 | under 1 | 0, 0 |
| | 30 ms | 4 | 0, 0 | 432, 236 | 3.0, 2.4 | 0, 0 |
| | 40 ms | 4 | 117, 71 | 2,429, 2,603 | 4.4, 5.8 | 0, 3 |
| | 50 ms | 3 | 223, 184 | 5,274, 5,804 | 7.0, 11.2 | 21, 171 |
| | 60 ms | 4 | 352, 481 | 10,117, 10,752 | 11.0, 14.3 | 752, 1,231 |
| `--customers 50 --stock 60 --rate 400` | 20 ms | 4 | 0, 0 | 30, 87 | 1.3, 1.5 | 0, 0 |
| `--customers 100 --stock 60` | 30 ms | 4 | 0, 0 | 63, 119 | 1.4, 2.2 | 0, 0 |
| `--customers 100000000 --stock 60` | 40 ms | 4 | 0, 0 | 66, 64 | 1.5, 1.2 | 0, 0 |
| `--customers 200 --lines 1 --skus 2` | 60 ms | 4 | 54, 4 | 5,161, 5,933 | 5.2, 4.6 | 4, 0 |

The totals are 746 against 740 late expiries, and 777 against 1,405 responses with 503. Runs vary more than the builds do: at 60 ms they had 0 to 330 such responses before, and 129 to 633 after.
Neither build declined falsely. With the change, `stockcheck --strict` accepted 982 histories at 30 and 60 ms, and `hold_races_model_check.py` under eight faults and `undrained_queue_starves_expiries.py` passed.

`slow-link-expiries` puts the start of 503 at 90 ms for one inventory group. With bundles and concurrent customers, both builds had them from 50 ms.

## The proxy (244ecd95, 99adb7d8, 73a1669b, ae1c93d5)

**A file from before a resize refused requests in a mere stall,** although `resize.md` says that it keeps working. Its checks took the removed nodes for a set without a majority.
[`haproxy_counts_former_members.py`](../../../e2e/cases/clients/haproxy_counts_former_members.py) pauses the payment nodes for 2 s, under about 2,420 checkouts.

| File | Responses with 503 in three stalls |
|---|---|
| With 99adb7d8 | 563, 523, 510 |
| With the default 4,000 connections, of 15,000 checkouts at 2,500/s | 2,400, 2,142, 1,611 |
| Written after the resize (`--control`) | 0, 0, 0 |
| From before 244ecd95 | 0, 0, 0 |
| With ae1c93d5, from 32 s after the removal | 0, 0, 0 |
| With ae1c93d5, directly after the removal | 510, 450, 0 |

The last row is that fix's interval of 30 s, which `haproxy.md` does not mention. After it, such a file no longer detects a real outage by its checks.

With a current file and TLS to the nodes, HAProxy 2.6.12, 3.0.11 and 3.2.26 answered every checkout with 201 through a stall of all nodes, a killed or paused leader, a killed zone and restarts by zone.
A killed majority gave only 201 and 503 with 3.0.11, so no definite refusal hid a write. With 73a1669b, `haproxy_3_keeps_abandoned_checkouts.py` passed twice.

## The timestamp checker (4cc9cbf7): sound

In seed 4012985, a hold precedes a set-back of at least 4.6 s. Its order and that order's refund follow the set-back, and both have the hold's `created_at`. The next record is 4.1 s earlier.
`guarantees.md` lets the order of timestamps start anew there, and exempts the refund. It does not say that an order likewise never precedes its hold.

| Planted bug | Former checker | New checker |
|---|---|---|
| The refund of a hold's order is 1 ms later than it inherits, in that seed | | Fails |
| Every refund is, in 200 seeds | 1 fails | 1 fails |
| A leader ignores the logged time, in 200 seeds | 23 fail, including that seed | 22 fail |
| A refund may precede its order, in 200 seeds | None fails | None fails |

`TestRefundIsNotCreatedBeforeItsOrder` and `TestPricesAndExpiriesFollowCorrectedClocks` catch the last.

## Leads

- Without takeovers, each thread needs its own TLS connections. With 32 threads on four cores, 30 ms to the nodes and 200/s, the p99 was 137 and 163 ms against 58 and 65. At 20/s nothing differed clearly.
- By reading, members that spares have replaced count as missing in an old file, so a zone's outage then looks like a lost majority for 30 s.
- HAProxy marks a new server down at its first failed check, so a reload during a stall may refuse requests.
- Not tested: `--single-hop` with two attempts, `--certificate`, and HTTP/2 clients in a stall.
