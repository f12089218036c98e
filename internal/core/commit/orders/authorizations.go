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
		authorization := v.getAuthorization(customer, attempt)
		if wasUsed, isListed := isUsed[string(authorization)]; isListed && !wasUsed {
			isUsed[string(authorization)] = true
			usedCount++
		}
		if usedCount == len(isUsed) {
			return
		}
	}
}

// getAuthorization returns nothing unless attempt is a card order of customer.
func (v View) getAuthorization(customer []byte, attempt schema.AttemptID) []byte {
	if record := v.getRecord(schema.NewOrderID(customer, attempt)); record != nil {
		if request := mustDecodeRequest(mustDecodeRecord(record).Request); bytes.Equal(request.Owner, customer) {
			return request.Cart.Payment.Authorization
		}
	}
	return nil
}
