# Review of the fixes of salvage, the clients and import

An independent tester (a model) tested cb39ab8f, 04e651a7, 8a22b853, 5c83a5ce, 535a8f7e, dbceefe2, 08ad868e, 2a8959e1, 8e3f24ce, 848a9351, d9f477cc, b6614118, 939af56b and 6edf5b85. It changed no product code.
The build was 94d15427, and the previous release 67b5aa4f. All runs used real processes on four cores of a shared machine. The scripts are in `e2e/cases/operator`, except that of find 3 in `e2e/cases/clients`.

## Finds

### 1. `examples/capture` skips a whole page after a restore (regression of 8a22b853)

`consumer_skips_reserved_page_after_restore.py`. In 2 of 2 runs, 0 of 100 authorizations were captured, and one was refunded without a capture. The control captured 100, and the parent's consumer 99.

- **Trigger.** The consumer stops within a page, a restore loses those orders, and the storefront repeats them.
- **Promise.** An order is captured unless another event has captured its authorization, and a refund returns at most that capture (`card-payments.md`).
- **Cause.** A reservation in the ledger counts as a capture, and the whole page is now reserved before the first call to the processor. The consumer prints "was already captured".

### 2. `salvage` still reverts a patch, if a resize follows `recover-quorum` (cb39ab8f is incomplete)

`salvage_prefers_resized_backup_after_recovery.py`: 3 of 3 runs, 0 of 2 controls, and 1 of 1 with 67b5aa4f. It also showed once with only the two `divergent` points of one backup directory.

- **Result.** The command succeeds with the price 5 instead of the acknowledged 500, and reports `attributes_chosen`. Without the resize it asks for `--prefer`.
- **Promise.** "A backup from after `recover-quorum` proves no order either" (`salvage.md`).
- **Cause.** In `isAsRecent`, a backup of a later step always wins. The resize must replace the inventory group.

### 3. An empty lookup keeps the TypeScript client at a cut-off node (dbceefe2 is incomplete)

`empty_lookup_keeps_cut_off_connection.py`. With one `getAvailability([])` per second, 0 of 253 and 0 of 270 checkouts committed in 30 s. With one SKU in the lookup, 313 of 313 did.
A node answers an empty lookup with 200 by itself, which counts as a quorum's answer. The Go client sends no empty lookup.

### 4. `import` refuses ordinary files (regressions of 848a9351 and 2a8959e1)

`import_refuses_null_currency_and_quoted_heading.py`: all 7 files in 2 of 2 runs. The control, 67b5aa4f and the parent of 2a8959e1 import them.

| File | Cause |
|---|---|
| `currency` has `EUR`, and `NULL`, `\N`, `None`, `nan` or `#N/A`; or `Multi-currency` has `Yes` and `No` | `checkUnknownCurrency` takes every word but `N/A` for a currency. |
| A heading such as `"Weight, kg"`, and a description with the lines "Sizes 1, 2, 3" and "Light, warm" | `hasSpacedSeparators` also searches within quotes. |

### 5. `import` makes a sale's price permanent on its last day (848a9351 is incomplete)

`import_drops_sale_on_its_last_day.py`: 2 of 2 runs, and 67b5aa4f too. If the price equals the sale price, only an end that is surely after today is refused.
An end later today passes, as does `01/02/2027` on 10 January 2027. Both are refused beside a higher price.

### 6. A voided authorization can pay after a restore

The guide says of a decline: "Its only key can never commit". A restore can lose that decline, and a repeated press then commits with the voided authorization.
`capture_and_void_under_faults.py` counted 36 and 45 of those, and none without the restore. Its shoppers repeat declined attempts, so this is a missing condition in the guide.

## What held

| Subject | Test |
|---|---|
| The fixed bugs | The five cases of cb39ab8f, 04e651a7, 535a8f7e and dbceefe2 pass. A given-up order also survives a resize, beside dumps or a backup. |
| The examples | 11,850 presses while leaders were killed, paused and cut off and the consumer was killed, across restores: no second capture, no excess refund, and no other voided order |
| Recoveries, resizes, salvages, restores and a move under load | Two runs of `operator_sequences.py` with 16 steps, one from 67b5aa4f. That needed a `bootstrap`, which the script omits for `PREVIOUS_BINARY`. |
| Sharded audits | 129 merges beside short holds and killed leaders were clean or `not_idle`. |
| `MaxConnections` | Limits of 20 and 40 over HTTP/1.1 peaked at 19 and 39, also with a paused leader. The parent had 22 and 42. |
| The manual | Both releases' `backup` and `restore` in mixed clusters; `/readyz` during a move; `explain` and cancellations for each kind of key; `--can-stop` with `--wait`; a restore into a resized cluster |
| Changed tests | None is weaker. The expected failure of a declined authorization became a passing test of the same behavior, since only the procedure changed. |

## Not tested

- HAProxy 3.3, which conda-forge lacks. 939af56b and 8e3f24ce were only read.
- The restart of the audit of `bench`: four runs during a resize passed, but none met a cutover.
- The manual's sentences on the limit of 2,000 writes, `CheckoutdbSparesUsedUp`, and corruption in a power loss.
- `salvage` after a `recover-quorum` of only the payment database, whose gap `hasResolved` cannot see.
- Mixed currencies as numbers under `Currency`, or as names under `Currency ISO`, passed one dry run each.
