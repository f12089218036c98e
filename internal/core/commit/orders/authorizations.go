package orders

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// MarkUsedAuthorizations sets the entries of isUsed that are the card authorization of one of a customer's stored orders, refunded or not.
func (v View) MarkUsedAuthorizations(customer []byte, isUsed map[string]bool) {
	usedCount := 0
	for _, attempt := range slices.Backward(index.Query{Table: state.CustomerIndex, Hash: v.HashName(customer)}.List(v.Reader)) {
		record := v.getRecord(schema.NewOrderID(customer, attempt))
		if record == nil {
			continue
		}
		request := mustDecodeRequest(mustDecodeRecord(record).Request)
		authorization := request.Cart.Payment.Authorization
		if wasUsed, isListed := isUsed[string(authorization)]; isListed && !wasUsed && bytes.Equal(request.Owner, customer) {
			isUsed[string(authorization)] = true
			usedCount++
		}
		if usedCount == len(isUsed) {
			return
		}
	}
}
