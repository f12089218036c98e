# A sale is judged by the attempt's timestamp, at inventory

**Problem.** Repricing a catalog for a sale took 6.7 s, in which 68% of carts were declined, because their lines switched at different moments.

| Option | Result |
|---|---|
| A job that patches the SKUs at the opening | The measured problem. |
| Each inventory group compares the sale with its own clock | Two groups disagree about one cart, and `created_at` need not be in the interval. |
| **The prepare carries the attempt's `created_at`** | Chosen. All lines and the record use one number, from a [majority of clocks](group-time.md). No participant reads a clock, so a new leader's second vote agrees with the first. |

It costs a plain checkout 5 bytes per inventory prepare.

**Stored form.** A sale adds four words to the SKU's value, 73 bytes instead of 41, so the row cache had to accept several sizes. A second table would have needed its own
handling in backups of changed rows, repairs and resharding, and a second read per vote. `Row.Sale` is a pointer, so rows without one grow by 8 bytes in memory, not 32.

**Limits.** A vote returns a sale's limit with its interval, and the coordinator counts only purchases whose time is in it: a hold's order by the hold's time, which its record repeats.
Cached counts are per SKU and interval. Changing the interval therefore needs no migration.

**Declines.** The client liveness check trusts two votes with one cause version. A sale ends a cause without a patch, so the version includes whether the attempt is before, in or after the sale.

**Import.** WooCommerce exports have a column `Sale price`, which was ignored and now matches `sale_price`. It stays ignored unless the file has the sale's times.
The first version also broke the documented `--column price="Sale price"`.

**What a wrong clock could still do,** until sales and expiries used [bounds on the time](time-bounds.md).

- The simulator's fault that advances a clock also advances the monotonic one. Five of 1,500 seeds then expired a hold early, because a leader extrapolates the members' readings by that clock.
  Setting a real wall clock does not do that, so the check allows for those jumps. Treating a late timer as a jump would make an overloaded leader refuse requests.
- While a leader has heard only three members, one slow clock delays the time. A hold from then has an early `expires_at`, and keeps to it.
