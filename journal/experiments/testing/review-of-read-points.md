# Review of read points, inherited debits and slow coordinators

An independent tester, a model, read the changes from 84c430c4 to 824c3235 and tested d5a22298 as separate processes, on four shared cores.
It found one wrong answer, and no oversale or history without a serial order.

## A decline without a shortage of committed stock

[Guarantee 5](../../../docs/concepts/guarantees.md#scopes) says that a decline's cause was true of committed state at some moment during the request, and that a reservation that is later aborted never causes one.
A [decline at a read point](../../decisions/commit/read-points.md) can break both sentences. The SKU's history alone remains linearizable.

| Step | Committed stock |
|---|---|
| Cart A reserves the only unit, and B waits. Both will abort. The card carts C and D wait behind them. | 1 |
| A credit passes the queue, leaves a read point, and is acknowledged. B reserves its unit. | 2 |
| Reads of their customers show that neither C nor D has an order. | 2 |
| A aborts. C is backdated to the point, and commits. | 1 |
| The point's `highest` is 0, so `declineAtReadPoint` gives D a stored `out_of_stock`. B aborts. | 1 |

Without B, both buyers get 201. Either the guarantee must name a position in the SKU's order, or no debit may be backdated across a credit that may have committed.

| Script in `e2e/cases/core` | Trigger | d5a22298 | Control | 67b5aa4f | 84c430c4 | Its parent |
|---|---|---|---|---|---|---|
| `payment_outage_causes_decline.py` | SIGSTOP of one of two payment sets; D is a customer of the other | 4 of 5 | 0 of 5 | 0 of 5 | | |
| `aborted_reservations_cause_decline.py` | `hold_delivery`; A and B already have their 402 | 4 of 4 | 0 of 2, and one failed set-up | 0 of 3 | 3 of 3 | 0 of 3 |

Earlier versions of both scripts, with less warm-up, missed the race more often. The random loads below never showed it; their check of this guarantee is conservative.

## Checks that passed

`stockcheck` runs short sell-outs with bundles, unfunded carts, restocks, withdrawals, refunds, releases, expiries, stock reads and availability reads. It searches all serial orders of each SKU's history.
A build whose reads ignore the points failed 1 of 970 histories beside a slow payment set, and none of 948 in an earlier load without faults. So it detects such a bug, but needs thousands of histories.

| Run | Histories |
|---|---|
| `sell_outs_model_check.py` without faults, at 2 to 30 ms between zones | 4,492 |
| With kills, pauses, partitions, slow nodes, and inventory failovers beside a paused order leader | 9,074 |
| With four resizes between 5 and 10 order nodes, and failovers | 3,324 |
| `operator/sell_outs_beside_previous_release.py`: 22 restarts onto 67b5aa4f or this build | 2,892 |

The black-box contract passed its 147 cases, and the sell-out of bundles across inventory groups passed at both of its round trips.

## Smaller observations

Each is one run of `holdcheck` with 400 holds/s, two inventory groups and 10 ms between zones, beside another load.

| Cluster | Late expiries of about 1,100 | Longest refund | 503 |
|---|---|---|---|
| 67b5aa4f | 66 | 5.6 s | 23 |
| Upgraded, before `finalize-upgrade`, while a credit of a bundle still queues | 11 | 1.4 s | 0 |
| Finalized | 0 | 1.4 s | 0 |

Some changed tests cover less than before. `TestSellOutOverSlowLinksDelaysExpiries` and its variant for bundles use holds of 2 to 4 s, so no test covers holds of 1 s at a `LinkDelay` of 60 ms.
No test requires outcomes for the 600 workers of the earlier `TestCheckoutsOfBusyCustomersStarveAsExpected`. The first two tests and `TestSlowerCoordinatorLeavesCartsWithoutOutcome` now assert the opposite of their names.

## Not tested

- `PATCH` and `limit_exceeded` while a row has read points, and more than 32 points. These were only read.
- Inherited debits beside lost or repaired rows, or after a salvage.
- A client that disconnects and retries around a read point.
- f64c0a5e and the account side of f4e48c03, which were only read.
