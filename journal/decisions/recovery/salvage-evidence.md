# What counts as evidence in salvage

This refines [salvage](salvage.md). An independent test of the real programs found five wrong results. Four had one cause: the absence of a contradiction was taken for a proof.

| Taken for evidence | Wrong result | Now |
|---|---|---|
| A run of transfers whose sum equals a row's shortfall | The order group lost a withdrawal of 100, and an earlier deposit of 100 was applied again. | The run must end its term, and the records must be complete as far as the commit counts, the loss records and the charges show. |
| A stream's term, as the bound of its transfers | A rolled-back participant raises that term when it is started, so lost deposits counted as applied. | The last unrecorded transfer, or for a damaged table the last recorded one, which the metadata now has. |
| A history chain that does not contradict a position | Old checkpoints have no chain, so a longer log dropped a second history unread. | A copy is dropped only for an equal, nonzero history ID. The weak test only selects the row that the records correct. |
| A backup's final position, as that of its rows | A patch during the backup was reverted. | A position on each side of the barrier. |
| The cluster file's members | A spare's dump was empty, and nobody asked for it. | The stores on the disk, and the highest binding in any dump. |

A wrong guess: that reading both histories would be enough. The first release numbers attempts from 1 in each term, so both had the same IDs, and the first record of each hid the other.

A loaded test run found one more. A dropped copy passed `--prefer` to every copy that replaced it, and a follower that lagged behind the fork is a part of both histories, so both became preferred.
It now passes it on only if no preferred copy replaces it. Reading that code showed that a later term also dropped a tail that was preferred, or that a majority held without having stored its commit. Both are kept now.

## Matching sums at all

Without any matching, every loss that the second release accepted at a participant stays wrong. With it, the result is wrong only if that release accepted an order group's loss, of exactly the opposite amount of the term's last transfers, with no sale.
The second is far rarer, so the match stays, and its line in the report says that it rests on the total.

## What no data decides

**A transfer that the second release's `trust-disk` lost.** `Supplied` is the initial quantity plus the applied transfers, and the record of `CreateAccounts` has no rows. An account that began with 50 and lost a deposit of 5 therefore has the same
records, charges and row as one that began with 45 and kept it. The digests differed before the acceptance, but that release overwrote the participant's with the coordinator's, and kept neither the old value nor a range.
Only the log entries would show it, until they are compacted. That is why the release's fixture ends at 700. `TestUnrecordedLossOfDepositLooksLikeLowerInitialBalanceAsExpected` builds both histories and gets equal results.
A total below the sum of its transfers would need a negative initial quantity, so `restore` does refuse that.

**The key of an earlier release's transfer that its order group lost.** Its prepare had only the row and the amount, and the digest is a sum of hashes of attempt IDs, so no remaining byte depends on the key. Refusing a later transfer of the same amount would refuse real ones.
`TestEarlierDepositThatOrderGroupLostHasNoKeyAsExpected` shows it. Any backup from after the transfer has the key.

## Uncommitted tails

A dump applies its whole log, because a killed replica may not have stored that its last entries are committed. That tail gave way only to a later term *with other writes*, since a rolled-back group elects leaders too.
So a crashed leader's checkout came back from ten intact disks, although its successor had aborted it and another order group had sold the unit again. The randomized test had no tails at all; with them, 23 of its 100 seeds failed.

Writes were a poor proxy for what matters: whether the later leader *served*. The dumps now show that directly, by its reconciled and confirmed term, or by its position in a peer, which only a serving leader sends.
A stream's term was rejected again, for the reason in the table above, and so were equal commit counts, which a group that was rolled back with its participant has too.

Without a copy of the successor, each record of the tail is judged alone. It is left out if a backup's boundary has passed it, or if its participant has followed a later leader and has neither the commit nor the prepare.
If only an inventory group shows the later leader, a sale stays, because that group stores nothing by attempt.

The majority that protects a tail also counted dumps, so three copies of one disk made one. It now counts nodes.

## Undelivered creations

A crash during an import lost acknowledged accounts without a line in the report: the order group's record has no rows and was not dumped, and the dump of a prepare had only a transfer's request.
Dumps now have both halves, and salvage joins them while it streams the records, so its memory grows only with the prepares. Listing all creations in the manifest was rejected, since there can be millions.
