package index

import (
	"encoding/binary"
	"fmt"
	"sort"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Each refund has a row that is written once, so a backup selects rows by their attempts and a restore loads them in any
// order. An order's first refund has the order's key, and later ones add their index.

func appendRefundKey(buffer []byte, id schema.OrderID, refundIndex uint32) []byte {
	if buffer = id.AppendKey(buffer); refundIndex == 0 {
		return buffer
	}
	return binary.BigEndian.AppendUint32(buffer, refundIndex)
}

// AddRefund records one refund of an order.
func (w *Writer) AddRefund(refund schema.RefundRow) {
	w.buffer = appendRefundKey(w.buffer[:0], refund.Order, refund.Progress.Index)
	keySize := len(w.buffer)
	w.buffer = refund.Append(w.buffer)
	w.put(state.Refunds, w.buffer[:keySize], w.buffer[keySize:])
}

// FindRefund returns the refund of an order that has refundIndex, if there is one.
func FindRefund(reader state.Reader, id schema.OrderID, refundIndex uint32) (refund schema.RefundRow, isFound bool) {
	stored, isFound := reader.Get(state.Refunds, appendRefundKey(make([]byte, 0, schema.OrderKeySize+4), id, refundIndex))
	if !isFound {
		return refund, false
	}
	refund, err := schema.DecodeRefundRow(stored)
	if err != nil {
		panic(fmt.Sprintf("stored refund %x: %v", stored, err))
	}
	return refund, true
}

// GetRefundStatus returns the status after an order's latest refund, in about 2 log2(n) reads for n refunds.
func GetRefundStatus(reader state.Reader, id schema.OrderID) (status schema.RefundStatus) {
	// The last probe that finds a row finds the latest one.
	isAbsent := func(refundIndex int) bool {
		if status.IsRefunded {
			return true
		}
		refund, isFound := FindRefund(reader, id, uint32(refundIndex))
		if isFound {
			status = schema.NewRefundStatus(refund.Progress, refund.CreatedAt)
		}
		return !isFound
	}
	first, end := 0, 0
	for !isAbsent(end) {
		first, end = end+1, 2*end+1
	}
	sort.Search(end-first, func(offset int) bool { return isAbsent(first + offset) })
	return status
}
