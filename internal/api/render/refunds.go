package render

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// AppendEvent appends an encoded Event. Its order has the status that the event gave it.
func (r *Renderer) AppendEvent(buffer, item []byte) ([]byte, error) {
	event, err := schema.DecodeEvent(item)
	if err != nil {
		return buffer, err
	}
	id, status := event.Order.GetOrderID(), event.GetStatus()
	buffer, _ = id.AppendText(append(buffer, `{"event_id":"`...)) // AppendText never fails.
	var refund schema.Request
	if event.Refund == nil {
		buffer = append(buffer, `-committed","type":"order.committed"`...)
	} else if err = refund.Decode(event.Refund.Request); err != nil {
		return buffer, err
	} else if buffer = appendRefundEventSuffix(buffer, &refund); status.Progress.IsWhole() {
		buffer = append(buffer, `","type":"order.refunded"`...)
	} else {
		buffer = append(buffer, `","type":"order.partially_refunded"`...)
	}
	buffer = append(appendOrderID(buffer, `,"order_id":`, id), `,"order":`...)
	buffer, err = r.appendOrder(buffer, &event.Order, &status)
	if event.Refund != nil {
		buffer = appendRefundMembers(append(buffer, `,"refund":{`...), event.Refund.GetRefundID(), refund.GetRefundedPart(&r.request.Cart))
		buffer = append(AppendBool(buffer, `,"restock":`, refund.Restock), '}')
	}
	return append(buffer, '}'), err
}

// appendRefundEventSuffix completes an event_id from only what the client has sent, so that a card processor refunds once
// even if a restore loses the refund and it is repeated. Only a salvage lets an order have several refunds without an amount.
func appendRefundEventSuffix(buffer []byte, refund *schema.Request) []byte {
	const digestSize = 12
	if buffer = append(buffer, "-refunded"...); refund.Refunded == nil || !refund.Refunded.IsRequested {
		progress := refund.GetRefundProgress()
		earlierCount := int64(progress.OpenRemainderCount)
		if progress.IsOpen {
			earlierCount--
		}
		if earlierCount > 0 {
			return AppendInteger(buffer, "-", earlierCount)
		}
		return buffer
	}
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(refund.Refunded.Amount)), refund.Key...))
	return hex.AppendEncode(append(buffer, '-'), digest[:digestSize])
}

func appendRefundMembers(buffer []byte, id schema.RefundID, part *schema.RefundedPart) []byte {
	buffer, _ = id.AppendText(append(buffer, `"refund_id":"`...)) // AppendText never fails.
	buffer = append(AppendInteger(buffer, `","amount":`, part.Amount), `,"lines":[`...)
	for _, line := range part.Lines {
		buffer = appendRefundLine(buffer, line.SKU, line.Quantity)
	}
	return append(buffer, ']')
}

func appendRefundedLines(buffer []byte, cart *schema.Cart, status *schema.RefundStatus) []byte {
	buffer = append(buffer, `,"refunded_lines":[`...)
	for i, line := range cart.Lines {
		if quantity := status.GetRefundedQuantity(i, line.Quantity); quantity > 0 {
			buffer = appendRefundLine(buffer, line.SKU, quantity)
		}
	}
	return append(buffer, ']')
}

// appendRefundLine continues an open array.
func appendRefundLine(buffer, sku []byte, quantity int64) []byte {
	if buffer[len(buffer)-1] != '[' {
		buffer = append(buffer, ',')
	}
	return append(AppendInteger(appendString(buffer, `{"sku":`, sku), `,"quantity":`, quantity), '}')
}
