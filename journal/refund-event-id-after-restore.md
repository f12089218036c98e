# A new refund has the `event_id` of a lost one

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** an order was refunded after a backup, and again after the restore of that backup. Both events had one `event_id`.
- **Cause:** the ID consists of the order's ID and the event's type.
- **Not changed,** because the fix would be worse. Consumers pass the ID to the card processor as an idempotency key, as `examples/capture` does, and the processor has kept the first refund. With a new ID the card would be refunded twice. An ID never names two different orders.
- **Test:** `e2e/testdata/knownissues/refund_repeats_event_id.py`, expected to fail.
- **Remaining:** a consumer that skips the second event keeps the first one's `refunded_at`.
