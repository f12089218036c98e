# Review of the fixes of probes, patches and import

An independent tester, a model, had 20 minutes at e50c00ba, on four cores of a busy machine. Three fixes are incomplete, and one changed test is weaker than its original.

## `salvage` still reverts a patch after `recover-quorum` and a resize

A given-up disk returns and reports `diverged_history`, so the operator dumps and erases it. `salvage` then merges that dump with a backup from after a resize.
It exits with 0 and keeps the old price, listed as `attributes_chosen`. [Its page](../../../docs/operating/salvage.md) promises a refusal.

971a4e2d compares the two sources' `MaxTerm`. Those order groups of the returned disk that have no lost entry rejoin, and store a term from after the gap. The dump's maximum then hides the gap of its inventory group.

[`salvage_reverts_patch_of_returned_disk.py`](../../../e2e/cases/operator/salvage_reverts_patch_of_returned_disk.py) showed it in 4 of 4 runs, and in one run each of 67b5aa4f and the fix's parent.
`salvage` refused if the disk had not been started (2 of 2), or if all its groups had diverged (3 of 3).

## Over HTTP/1.1, a patch still waited 10 s at a paused leader

[`patch_waits_at_paused_leader.py`](../../../e2e/cases/core/patch_waits_at_paused_leader.py) failed in 3 of 3 runs. It counts these calls:

| Client | Routed, HTTP/2 | Routed, HTTP/1.1 | Without routing |
|---|---|---|---|
| e50c00ba | 0, 0, 0 | 8, 6, 3 | 5, 4, 0 |
| The parent of 88e40116 | 0, 0, 0 | 0, 0, 0 | 2, 5, 2 |

a62573a0 leaves a former leader only if it is silent. An HTTP/1.1 host counts as silent only with `minPingedCount` busy connections and a spare one, which a few patches do not have.

93d053a4 has since fixed that. The case still fails there, with 2, 5 and 4 calls, which equal the slow unknown outcomes without routing. The next check passed there too, for 80 s.

**No answer was wrong.** `patchcheck` has one writer per SKU, and cannot see a patch that applies twice within a call.
[`shared_patches_under_faults.py`](../../../e2e/cases/core/shared_patches_under_faults.py) has four writers and two readers per SKU, under pauses, partitions, stops and kills.
In 29,839 patches, at 2 and 30 ms, none applied twice or after a later one, and no 412 was false. With `--repeat-unknown`, which makes the caller repeat patches, it reported 53 violations.

## `import`

- **Rows merge under quoted headings,** if each separator has a space after it. A SKU then gets the next row's price and stock. `hasSpacedSeparators` is computed after `trimAroundQuotes` has removed those spaces.
  [`import_merges_rows_under_quoted_headings.py`](../../../e2e/cases/operator/import_merges_rows_under_quoted_headings.py) showed it in 2 of 2 runs, and its control is refused.
  67b5aa4f has it too. The parent of 971a4e2d refused the file with `"Weight, kg"`.
- **A new refusal.** On 10 January 2027, a row whose sale price equals its price is refused for `01/05/2027` under `Last sale`. The latest reading of a date now counts in every column of a sale, not only in its end.
- `(null)` and `<NA>` still count as a second currency.

## The changed tests

`TestZoneLossNearCapacityRaisesLaterP99AsExpected` **is weaker than its original.** The planted bug delays the campaign in `replaceLeader`:

| Ticks | Original, at 0fcbc3bd | 26d616b0, by seed |
|---|---|---|
| 0 | Passes: 0.75 s | Passes: 1.04, 0.84, 1.08, 0.61 s |
| 4 | Fails: 1.19 s | Passes: 0.91, 1.15, 0.86, 1.07 s |
| 8 | Fails: 1.30 s | Passes: 0.91, 1.24, 0.86, 1.14 s |
| 16 | Fails: 1.64 s | Fails: 0.91, 2.08, 0.86, 2.01 s |

Two seeds do not depend on the delay's length, and suffice for the limit of 1 s. The original's sensitivity may be its seed's luck.
If half of all seeds exceed 1 s, the new form also fails after 5 of 16 shifts of timing. `leaderTimeoutTicks` is no useful plant: 8, 17 and 25 give identical waits.

`TestSalvageOfDisksCopiedUnderLoad` **is as strict** with 64d98f20. With and without `KeepRows`, it passed 4 of 4 runs, and failed 4 of 4 for each of two planted bugs: no debit for a recovered charge, and no effect of a recovered transfer.

## Cases that pass

- `core/probe_answer_outlives_client.py` with 24 or 60 clients, and 0, 20 or 600 KB between the answer and the departure: 32 of 32 runs. A build from before 96b47fa1 failed 6 of 10 with 600 KB.
- `clients/empty_lookup_keeps_cut_off_connection.py`, twice.
- Once each: `core/patches_under_faults.py`, `operator/import_drops_sale_on_its_last_day.py`, `operator/import_refuses_null_currency_and_quoted_heading.py` and `operator/salvage_prefers_resized_backup_after_recovery.py`.

## Leads without a run

- The second probe with TLS, and for pipelined HTTP/1.1.
- `salvage` after a `recover-quorum` in which only an inventory group skips terms.
- A rolling upgrade from 67b5aa4f.
