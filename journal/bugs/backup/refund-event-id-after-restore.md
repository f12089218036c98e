# A new refund has the `event_id` of a lost one

Superseded by [A refund has an `event_id` and a `refund_id`](../../decisions/api/refund-id.md).

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** an order was refunded after a backup, and again after the restore of that backup. Both events had one `event_id`.
- **Cause:** the ID consists of the order's ID and the event's type.
- **Not changed,** because the fix would be worse. Consumers pass the ID to the card processor as an idempotency key, as `examples/capture` does, and the processor has kept the first refund. With a new ID the card would be refunded twice. An ID never names two different orders.
- **No derivation of the ID avoids this.** A refund covers the whole order, so the two events differ only in `refunded_at`. A consumer that follows `docs/using/go-client.md` needs their IDs to be equal, and uniqueness needs them to differ.
  - An ID from the refund's key keeps a replay's ID, and a flag in new records would preserve the stored IDs. But the restored cluster shows the order as unrefunded, so a second refund normally has a new key, and pays the card again.
  - An ID from the refund's content changes nothing unless `restock` differs, and then it pays twice too.
  - The restored cluster cannot decline the second refund, since it has no record of the first.
- **Test:** `e2e/testdata/knownissues/refund_repeats_event_id.py`, expected to fail.
- **Remaining:** a consumer that skips the second event keeps the first one's `refunded_at`.
