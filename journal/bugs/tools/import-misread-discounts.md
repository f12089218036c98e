# `import` misread discounts and exited with 0 (N110), and refused ordinary files (N173)

**Found by** two independent testers (models). The columns of a sale were added after the rules against guessing, and had none of them.

| File | Stored | Now |
|---|---|---|
| WooCommerce's `on_sale`, which means discounted | Every other product could not be bought | Refused beside another `purchasable`, or if it is false in all rows without a sale price. The second rule covers an export without `purchasable`, and spares a file with our own `sale_starts_at`. |
| `Sale price` beside `Sale price incl. tax` | The first | Refused, as for `price`. The word "sale" had marked every heading as another quantity, also for the sale's own columns. |
| `Price €` beside `Sale price $`, or above `$9` | One currency | Refused. Signs, ISO codes and abbreviations are compared, so `EUR` matches `€`. |
| `Sale price` with `Date sale price starts` | No sale | Refused if a row has both, unless that sale has ended |
| A new sale without `sale_purchase_limit` | The limit of a sale that had ended | Refused unless the intervals overlap |
| `+0100`, `+01`, `UTC`, an hour of one digit | Refused for lacking a zone | Accepted |
| A parent row in an update of sales | Refused | Skipped |

A second tester (a model) broke the first fix both ways. It refused `Wholesale vendor` as a sale's end, a sale of 2020, and `R$` beside `BRL`. It accepted the flag beside sale prices of 0 or a `Compare at price`, and `kr` below `Price €`.

**Rejected:** aliases for WooCommerce's dates. They have no zone, so no export would load, and one with only untimed sale prices would be refused or would clear stored sales.
Dropping the old limit silently would sell past a limit that the operator may expect to stay.

**Tests:** `TestAmbiguousDiscountsAreRefused`, `TestUpdateReplacesOrClearsSale`, `TestSpellingsOfTimeZonesGiveOneTime`, `TestSaleUpdateSkipsParentRows`.

**Cost:** some files that imported now need a `--column` or one more column. The changelog lists them.
