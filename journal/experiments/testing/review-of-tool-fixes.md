# Review of the fixes of tools, examples and high-water marks

An independent tester (a model) read 8c020a0b, 568cc64a, 325ae0ef, 644dde44, 03610b2f, 3c8fc7c2, 122595fd, 0de8f4e0, ff6cdbdb, d98d9c28, bac05f66 and bb619749,
and tested the unchanged programs of 681a35b3 as separate processes. The scripts are in [`e2e/cases/operator`](../../../e2e/cases/operator). Counts are runs that showed the bug.

## Finds

| Script | What happens | Cause | Runs; control; 67b5aa4f |
|---|---|---|---|
| `salvage_voids_acknowledged_order.py` | **Regression.** `salvage` leaves out an acknowledged order that a dump has, as `record_voided`. It takes several lost stores. | `findOversoldAttempts` blames negative stock on a tail's sale, although the sale that needs the unit is later than the inventory dump. A lost restock explains it too. | 3 of 3; 0 of 1; 0 of 2 |
| `salvage_ends_hold_for_aborted_checkout.py` | N128 remains if a hold has taken the unit: the aborted checkout returns with a charge, and the acknowledged hold is released. | `releaseUncoveredHolds` runs first, so the stock is no longer negative. Reversing the order would void an acknowledged sale after a lost release. | 3 of 3; 0 of 2; 1 of 1 |
| `second_signal_is_ignored.py` | **Regression.** A node that is blocked in I/O ignores every further SIGTERM and SIGINT. A comment in `main.go` promises an exit at the second; the docs do not. | The channel of `notifyTerminations` stays registered after `main` has stopped its own. | 3 of 3; 0 of 1; 0 of 2 |
| `import_refuses_unambiguous_files.py` | **Regression.** Beside `Sale price`, the columns `Wholesale vendor` and `Last sale date` "schedule a sale", as does a sale that ended in 2020. `R$ 20.00` beside `BRL` is two currencies. Only an edit of the file helps. | `saleDatePattern` matches within words, and no cell is parsed. `getCurrencySign` returns `$` for `R$`, and `R$` for `BRL`. | 2 of 2; 0 of 1; 0 of 1 |
| `import_accepts_discount_flags_and_currencies.py` | N110 remains. A discount flag takes SKUs off sale if their sale price is 0 or the price, or beside `Compare at price`. `kr` under `Price €`, `€` with `zł`, and `US$` with `CA$` are one currency. | Only an empty cell counts as no discount. Currencies without a sign, and the letters before one, are not compared. | 2 of 2; 0 of 1; 1 of 1 |
| `upgraded_consumer_repeats_capture.py` | N107 remains for a capture by the `examples/capture` of 67b5aa4f whose order a restore loses after the consumer's upgrade. | The new ledger lacks that capture. A backup before the consumer's upgrade, with the consumer stopped, would close the window. | 2 of 2; 0 of 1; not run |

Smaller changes, each seen once:

- Any other heading with `sku`, such as WooCommerce's `Meta: _wc_facebook_sku`, a Shopify metafield `Amazon SKU` or `SKU weight`, now needs `--column`. The error says so.
- After five cuts of 10 to 31 s, the TypeScript client with one endpoint got its first answer within 0.1 to 3.0 s; that of 67b5aa4f within 0.1 to 1.0 s. A longer connect waits for the kernel's next SYN.

## What held

- A directory with the defective points of 67b5aa4f after a resize: `salvage` repairs it, and the first backup after the upgrade restores. So does the last of seven more, idle or not, across a shrink.
- Two sequences of `operator_sequences.py` with backups, resizes and restores under load and faults, one of them from 47213b0, the other with a move and a salvage.
- Default run directories: 67b5aa4f and back twice, SIGKILL of all nodes and a restart of only a majority, removal of the marks while nodes run, and a return to a copy, which is refused until the marks are cleared.
- The cases of N101, N125, N129 and N152's slow lookup, once each.
- One-product files with the standard headers of Shopify and WooCommerce. No export of a real shop was at hand.
- A release with no body or `{}` succeeds, and one with other JSON gets 400.

## The argument about N114

[Its table](../../bugs/client/previous-consumer-captures-partial-refund.md) is right: no one page serves both consumers. It does not show that no fix exists, because it considers only the feed.
A cluster that is upgraded directly from 47213b0 has never had a consumer of 67b5aa4f, so it could refuse partial refunds until its operator confirms that the consumers are upgraded. That would not help a cluster that has run 67b5aa4f.
At e74ff5c0, the changelog did not list the repeated capture, as the entry claims, and `docs/known-issues.md` had no entry for it.

## Changed tests

Judged from the diffs, each is at least as strict as before.

| Commit | Change |
|---|---|
| 3c8fc7c2 | Stricter: an old copy must be flagged after a start with the default run directory too. The latest disk is now expected to be proven there, which is the fix. |
| 325ae0ef, 644dde44 | The mock checks `If-Match`, one refusal is added, and three messages say "file" for "headings". |
| 03610b2f | The mock lists its capture, and the expected refund is the same. Two helpers are generalized. |
| e5192d4f, 8188b717 | Versions derive from `version.Supported`, and CI fails where it skipped. The simulated upgrade first activates the current version, and keeps its assertions. `.ci/run` exempts the new `e2e/cases` from `mypy`, which the commit message omits. |

The other commits only add tests.

## Leads without a run

- `findOversoldAttempts` compares terms of different order groups, so of an aborted and an acknowledged sale in two tails it can void either.
- An authorization is unique per customer, but both consumers key it globally. A second customer's order with it is not captured, and its refund draws on the first one's capture.
- The Go consumer's ledger belongs to its cursor file, so a change of partitions loses it. It also records a capture before the processor has made it.
- The fault model now covers two processes of one node on one machine. Containers with separate `/dev/shm` do not see each other.
- 0de8f4e0, ff6cdbdb, the deferred key read of bb619749, the log header of N116 and the order of salvaged refund events were only read.
