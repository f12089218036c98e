# After a restore, a retry was captured twice on one authorization (N107)

- **Found by** an independent tester of the clients (a model).
- **Symptom:** a restore lost a captured order. The shopper's retry had the same key and authorization, and both example consumers captured 12,900 again.
- **Cause:** the repeated order has a new `order_id`, and so a new `event_id`. The guide limited refunds by what the card had received, but not captures.
- **Fix:** the guide and both examples capture an authorization once, by a record outside the database, and limit refunds by that capture, whichever order they name. The repeated order is reported for review, because its total can differ.
  The Go example's ledger also syncs its directory now (part of N175).
- **Rejected:** an `event_id` that derives from the authorization, or the authorization as the processor's key. Either changes the key of captures that released consumers have made, so the next reading of the feed from its start would capture them all again.
- **Limit:** the Go example's ledger lacks the captures of its earlier version, so the changelog asks for a backup at its upgrade.
- **Tests:** `TestOrderThatRepeatsLostOneMovesNoMoreMoney`, and "an authorization is captured once" in `clients/typescript/test/dev.test.ts`.
- **Cost:** a consumer makes one more lookup per event. The Go example syncs its log of captures once per page, and keeps it in memory.
  Its first fix synced one file per order, and settled 270 orders/s instead of 22,000, as a later tester (a model) found. It now settles 11,800/s on that busy machine (`TestCapturesShareOneFileThatOutlastsTornWrite`).
  That widened a window from one order to a page, as the next tester (a model) showed: a consumer that stopped within a page had recorded captures that it never sent, and after a restore captured 0 of 100 repeated orders.
  A repeated order now sends the first one's capture again, with the first key (`TestRepeatedOrderSendsCaptureThatWasOnlyReserved`).

**Two more gaps of the example's ledger,** found by a later tester of the clients (a model):

- The ledger belonged to one cursor file. Going from one consumer to two after a restore captured a repeated order again. Each consumer now also reads the ledgers beside its own (`TestNewCursorFileKeepsCapturesAndRefundsOfFormerOne`).
  One shared ledger behind a new flag would have needed a lock and an upgrade step, and would not have been the default.
- A refund that was reserved but never sent, and then lost by a restore, still limited the later ones, so the card was underpaid. A refund that is limited now sends the others again under their keys (`TestLimitedRefundSendsRefundThatWasOnlyReserved`).

The next tester (a model) put a drill's cursor file beside the shop's, and the shop's consumer sent the drill's refund to the real card. A consumer now sends only the refunds of its own ledger.
Another's still limit them, so a drill in that directory can make it pay too little. It cannot tell a drill from a restore: both have a new cluster ID and the same orders.
A third tester (a model) showed the same shortfall for a refund that a former consumer had reserved but never sent. Either shortfall now prints a `review` line with its amount.

## Open: a drill's ledger limits the shop's refunds

- **Cause:** `reserveRefund` subtracts the refunds of every ledger in the directory from the capture, and a drill's refund has reached no card. After a drill's refund of 100, the shop's refund of 300 pays 200.
- **Attempt:** only a consumer's own refunds limit it. The card then got 300, but `TestNewCursorFileKeepsCapturesAndRefundsOfFormerOne` failed: with a new cursor file after a restore, a capture of 300 was refunded by 400.
- **Not adopted:** both histories leave the same files, and a refund that is too small is easier to correct than one that is too large.
- **Test:** `TestLedgerOfDrillReducesRefundAsExpected`.
