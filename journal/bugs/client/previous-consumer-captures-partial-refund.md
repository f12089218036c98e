# A consumer of 47213b0 captures an order again at a partial refund (N114, U4)

- **Found by** reading, and shown by an independent tester (a model): a refund of 50 makes that release's `examples/capture` capture 300 again, under a new key.
- **Cause:** that program takes every type but `order.refunded` for a capture. 67b5aa4f added `order.partially_refunded` to the same feed.
- **Open.** A request for the feed does not say which program sent it, and no single page is right for both:

| The event of a partial refund | A consumer of 47213b0 | A consumer of 67b5aa4f |
|---|---|---|
| As released | Captures the total again | Right |
| With the type `order.refunded` | Returns the whole total | Takes the order for closed, if it reads the documented type |
| Omitted, or refused, unless the request opts in | Never pays the refund, or stops | The same, since it sends no opt-in |
| Without `payment` | Ignores it | Never pays the refund |

The Go client sends no version, and both send the same request when they have no partition and no wait. A mode for old programs would thus break the current release's.

- **Not built:** a reviewer (a model) noted that a cluster which is upgraded directly from 47213b0 could refuse partial refunds until its operator confirms the consumers' upgrade. That needs a new setting, and does not help a cluster that has run 67b5aa4f.
- **What changed:** today's examples and guide stop at an unknown type, so the next new type cannot move money. The changelog lists the break: upgrade consumers before the first partial refund.
- **Tests:** `TestUnknownTypeStopsConsumer`; the expected failure `TestConsumerOfThirdReleaseCapturesPartialRefundAsExpected`.
