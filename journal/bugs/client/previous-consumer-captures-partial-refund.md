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

That was measured with both releases' examples against a mock server. That of 47213b0 sends `GET /v1/events?limit=1000`, with only a token and a content type. That of 67b5aa4f adds `partition=0/1` by default, and sends the same URL and headers with `-partitions 0 -exit-when-idle`, which leaves both options of `GetEvents` at their defaults.

A reviewer (a model) proposed to gate the refund instead of the feed. None of these gates was built:

| Gate | Why it does not help |
|---|---|
| Refuse partial refunds before `finalize-upgrade` | Storefronts of 67b5aa4f send them at cluster version 1, so a rolling upgrade would break them. |
| The same, only if `init` was older than 67b5aa4f | Such a cluster may have run 67b5aa4f since, with those storefronts. |
| The same, only after a direct upgrade from 47213b0, which a disk's format version shows | It breaks no program, but `finalize-upgrade` knows nothing of consumers, and is a step of the upgrade. No storefront of 47213b0 can send a partial refund, so the first one normally follows that command. |
| Until the operator confirms the consumers' upgrade | That is the changelog's step with a flag. It is still the operator's word, and covers no new cluster and none that has run 67b5aa4f. |
| Stop a feed request without `partition` or `wait` at a partial refund | It would tell the two examples apart, but stop every consumer of 67b5aa4f that uses the defaults of `GetEvents` or of the HTTP API. |

- **What changed:** today's examples and guide stop at an unknown type, so the next new type cannot move money. The changelog lists the break: upgrade consumers before the first partial refund.
- **Tests:** `TestUnknownTypeStopsConsumer`; the expected failure `TestConsumerOfThirdReleaseCapturesPartialRefundAsExpected`.
