package history

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
)

const resolveConcurrency = 16

// Resolve completes the history once all other calls have returned. It repeats every write, which settles the unknown
// keys and shows whether the others kept their outcomes. Then it releases every hold, and reads every row and the rest of the event feed.
func (r *Recorder) Resolve(ctx context.Context) (History, error) {
	history := r.GetHistory()
	writes, customers := map[string]Request{}, map[string]bool{}
	for _, call := range history.Calls {
		if request := call.Request; request.Operation.hasStoredResponse() {
			writes[request.formatCanonical()] = request
		}
		if request := call.Request; request.Operation.IsWrite() && request.Operation != Adjustment {
			customers[request.Owner] = true
		}
	}
	calls, err := r.sendAll(ctx, slices.Collect(maps.Values(writes)))
	if err != nil {
		return r.GetHistory(), err
	}
	expectedEventCount := 0
	for _, call := range calls {
		if call.IsCommitted() && (call.Request.Operation == Checkout || call.Request.Operation == Refund) {
			expectedEventCount++
		}
	}

	if _, err = r.sendAll(ctx, listReleases(calls)); err != nil {
		return r.GetHistory(), err
	}

	var reads []Request
	for _, account := range history.Accounts {
		customers[account.CustomerID] = true
	}
	for customer := range customers {
		for _, operation := range []Operation{GetAccount, ListOrders, ListCharges} {
			reads = append(reads, Request{Operation: operation, Owner: customer})
		}
	}
	for _, sku := range history.SKUs {
		reads = append(reads, Request{Operation: GetSKU, Owner: sku.SKU})
	}
	if calls, err = r.sendAll(ctx, reads); err != nil {
		return r.GetHistory(), err
	}
	for _, call := range calls {
		call.IsFinal = true
	}
	// Other clients can keep the feed from ever returning an empty page. One page after the last expected event shows repeats.
	for hasMore := true; hasMore; {
		isIncomplete := r.eventCount < expectedEventCount
		hasMore = r.readEvents(ctx) && isIncomplete
	}
	if ctx.Err() != nil {
		return r.GetHistory(), fmt.Errorf("read the event feed: %w", ctx.Err())
	}
	return r.GetHistory(), nil
}

func (r *Recorder) sendAll(ctx context.Context, requests []Request) ([]*Call, error) {
	calls := make([]*Call, len(requests))
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(resolveConcurrency)
	for i, request := range requests {
		senders.Go(func() error {
			calls[i] = r.SendUntilAnswered(ctx, request)
			if calls[i].IsUnknown() {
				return fmt.Errorf("no answer: %v: %w", calls[i], ctx.Err())
			}
			return nil
		})
	}
	return calls, senders.Wait()
}
