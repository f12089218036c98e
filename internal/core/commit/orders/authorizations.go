package orders

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// IsAuthorizationUsed reports whether one of a customer's stored orders, refunded or not, has a card authorization.
func (v View) IsAuthorizationUsed(customer, authorization []byte) bool {
	for _, attempt := range slices.Backward(index.Query{Table: state.CustomerIndex, Hash: v.HashName(customer)}.List(v.Reader)) {
		if record := v.getRecord(schema.NewOrderID(customer, attempt)); record != nil {
			request := mustDecodeRequest(mustDecodeRecord(record).Request)
			if bytes.Equal(request.Owner, customer) && bytes.Equal(request.Cart.Payment.Authorization, authorization) {
				return true
			}
		}
	}
	return false
}
