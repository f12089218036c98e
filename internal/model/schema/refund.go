package schema

import "heathmoor.example/checkoutdb/internal/base/codec"

// RefundedPart is the money and the units that a refund returns. The Lines have no UnitPrice.
type RefundedPart struct {
	Amount int64
	Lines  []Line
}

// NewWholeRefund returns the RefundedPart of all of a cart.
func NewWholeRefund(cart *Cart) *RefundedPart {
	part := &RefundedPart{Amount: cart.GetTotal(), Lines: make([]Line, len(cart.Lines))}
	for i, line := range cart.Lines {
		part.Lines[i] = Line{SKU: line.SKU, Quantity: line.Quantity}
	}
	return part
}

// ResolveRefund sets the fields of a Refund that its client does not send, from the record of its order.
func (r *Request) ResolveRefund(order *Record) error {
	var checkout Request
	err := checkout.Decode(order.Request)
	r.Owner, r.Refunded = checkout.Owner, NewWholeRefund(&checkout.Cart)
	return err
}

// refundedPartTag precedes a RefundedPart in a Refund, and leaves other values for further optional fields.
const refundedPartTag = 1

func (p *RefundedPart) append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendInt(append(buffer, refundedPartTag), p.Amount), uint64(len(p.Lines)))
	for _, line := range p.Lines {
		buffer = codec.AppendInt(codec.AppendBytes(buffer, line.SKU), line.Quantity)
	}
	return buffer
}

func readRefundedPart(reader *codec.Reader) *RefundedPart {
	if reader.ReadUint8() != refundedPartTag {
		reader.Fail()
	}
	part := &RefundedPart{Amount: reader.ReadInt()}
	for range reader.ReadCount() {
		part.Lines = append(part.Lines, Line{SKU: reader.ReadBytes(), Quantity: reader.ReadInt()})
	}
	return part
}

// RefundID names one occurrence of a refund: the customer's slot and the attempt that committed it. Like an OrderID, it
// is stored in backups, and is not drawn again after a restore or a rollback.
type RefundID OrderID

// GetRefundID returns the ID of a committed refund.
func (r *Record) GetRefundID() RefundID { return RefundID(r.GetOrderID()) }

// AppendText appends the public refund_id, whose prefix keeps it from being taken for an order_id.
func (id RefundID) AppendText(buffer []byte) ([]byte, error) {
	return OrderID(id).AppendText(append(buffer, "rf-"...))
}

// Event is an entry of the feed: the commit of Order or, if Refund is not nil, that refund of it.
type Event struct {
	Order  Record
	Refund *Record
}

// GetStatus returns the status that the event gave its order.
func (e *Event) GetStatus() RefundStatus {
	if e.Refund == nil {
		return RefundStatus{}
	}
	return RefundStatus{IsRefunded: true, RefundedAt: e.Refund.CreatedAt}
}

// AppendEvent appends an Event, given its encoded records. refund is empty for a commit.
func AppendEvent(buffer, order, refund []byte) []byte {
	return append(codec.AppendBytes(buffer, refund), order...)
}

// DecodeEvent decodes the output of AppendEvent.
func DecodeEvent(data []byte) (event Event, err error) {
	reader := codec.NewReader(data)
	if encoded := reader.ReadBytes(); len(encoded) > 0 {
		event.Refund = new(Record)
		if *event.Refund, err = DecodeRecord(encoded); err != nil {
			return event, err
		}
	}
	event.Order, err = DecodeRecord(reader.PeekRest())
	return event, err
}
