package index

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// AddRefund records the refund of an order.
func (w *Writer) AddRefund(refund schema.RefundRow) {
	w.buffer = refund.Append(refund.Order.AppendKey(w.buffer[:0]))
	w.put(state.Refunds, w.buffer[:schema.OrderKeySize], w.buffer[schema.OrderKeySize:])
}

// FindRefund returns the refund of an order, if it has one.
func FindRefund(reader state.Reader, id schema.OrderID) (refund schema.RefundRow, isFound bool) {
	stored, isFound := reader.Get(state.Refunds, id.AppendKey(make([]byte, 0, schema.OrderKeySize)))
	if !isFound {
		return refund, false
	}
	refund, err := schema.DecodeRefundRow(stored)
	if err != nil {
		panic(fmt.Sprintf("stored refund %x: %v", stored, err))
	}
	return refund, true
}

// GetRefundStatus returns whether and when an order was refunded.
func GetRefundStatus(reader state.Reader, id schema.OrderID) schema.RefundStatus {
	refund, isFound := FindRefund(reader, id)
	return schema.RefundStatus{IsRefunded: isFound, RefundedAt: refund.CreatedAt}
}
