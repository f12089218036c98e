# A batch ends with the context of any of its checkouts

It replaces the "not fixed" part of [A batch outlived its calls](../../bugs/client/cancelled-batch-stored-decline.md).

## Problem

A node stores a decline only while its request is open. An automatic batch stayed open for its last caller, so a checkout whose caller
had left could store a decline whose cause arose later.

## Options

| Option | Result |
|---|---|
| Batch only calls whose contexts cannot end | Sound, but it disables `BatchSize` for nearly every storefront. |
| Withdraw one item by a second request | It can overtake the batch, so nodes would need tombstones. |
| Store no decline for a shared batch, and retry those items alone | Sound, but it doubles the cost of a sell-out, where most items are declined. |
| Cancel the batch, and retry the others in shared batches | Tried earlier. Each further departure restarts them: with 10% leaving, all others missed a 2 s deadline. |
| Cancel the batch, and resend the others in one batch per context | Chosen. No other caller can restart that attempt. |

## Measurement

12,000 checkouts at 4,000/s with `BatchSize` 100 and the default `BatchDelay`, against a mock server that answers after 300 ms. Some callers leave
after 100 ms, and the others wait 2 s. One run each. The earlier attempt's figures are from another harness, whose batch size was not recorded.

| Callers that leave | Checkouts sent before | Checkouts sent now | Others that missed 2 s |
|---|---|---|---|
| 0% | 12,000 | 12,000 | 0 |
| 1% | 12,000 | 12,806 | 0 |
| 10% | 12,000 | 19,142 | 0 |

The bound is two copies per attempt. At a node, the second copy joins the transaction of the first, or replays it. `Submit` has no context, and pays nothing.
