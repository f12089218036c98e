package coordinator

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// checkEarlierOrders applies the rules that depend on the customer's orders. It counts proposed decisions too:
// they precede this one in the log, so they commit if it does.
func (l *leader) checkEarlierOrders(a *attempt) (code schema.Code, sku []byte) {
	t := a.transaction
	if t.operation == schema.Refund {
		isRefunded := l.table.IsRefunded(t.refundedOrder)
		for earlier := l.lastCommitByCustomer.Find(t.ownerHash, nil); earlier != nil && earlier.phase == proposed; earlier = earlier.previousCommit {
			isRefunded = isRefunded || (earlier.transaction.operation == schema.Refund && earlier.transaction.refundedOrder == t.refundedOrder)
		}
		if isRefunded {
			return schema.AlreadyRefunded, nil
		}
	}
	if len(a.purchaseLimits) == 0 {
		return schema.OK, nil
	}
	customer := t.changes[0].Name
	purchases := l.table.GetPurchases(customer)
	for reader := codec.NewReader(a.purchaseLimits); reader.HasMore(); {
		sku, maxEarlierCount := commit.ReadPurchaseLimit(&reader)
		count := purchases[string(sku)]
		for earlier := l.lastCommitByCustomer.Find(t.ownerHash, nil); earlier != nil && earlier.phase == proposed; earlier = earlier.previousCommit {
			count = count.Add(earlier.transaction.countUnits(customer, sku))
		}
		if count.Exceeds(maxEarlierCount) {
			return schema.PurchaseLimitExceeded, sku
		}
	}
	return schema.OK, nil
}

// countUnits returns what a checkout adds to, or a refund removes from, a customer's purchases of a SKU.
func (t *transaction) countUnits(customer, sku []byte) int64 {
	for _, change := range t.changes[1:] {
		if bytes.Equal(change.Name, sku) && bytes.Equal(t.changes[0].Name, customer) {
			if t.operation == schema.Refund {
				return -change.Amount
			}
			return change.Amount
		}
	}
	return 0
}
