# A refund has an `event_id` and a `refund_id`

It replaces [A new refund has the `event_id` of a lost one](../../bugs/backup/refund-event-id-after-restore.md).

## Problem

If a restore loses a refund, its repetition had the same `event_id`, and a consumer skipped it. A new `event_id` would refund the card
twice, because consumers pass it to the processor. One identifier cannot do both jobs.

## Decision

`event_id` stays the processor's key. `refund_id` is the customer's slot and the attempt that committed the refund, as an `order_id` is
for a checkout. A term's first sequence is random, so no restore or rollback draws it again, and backups store it in the record. Refunds of
every earlier release have one without a migration. Moving the feed to `/v2/events` was rejected: an unchanged consumer still moves money correctly.

## Where `amount` and `lines` come from

A replay must equal the first response, and earlier releases responded without these members.

| Option | Result |
|---|---|
| Read the order for each response | Every replay of an old refund would gain members, unless a flag marks the new ones. A partial refund's result could not be derived from the order either. |
| Store them in the refund's record | Chosen. The response depends on the record alone, and an old record has nothing to add. It costs the SKU names of the order once more per refund. |

The coordinator appends them to the stored request, where it already sets the customer. `IsSameRequest` ignores them; otherwise the retry of an old
refund would get 422. An event has both records, and takes an old refund's amount and lines from the order.
