package schema

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// RefundedPart is the money and the units that a refund returns. The Lines have no UnitPrice, and can repeat a SKU.
type RefundedPart struct {
	Amount int64
	Lines  []Line
	// IsRequested means that the client has named Amount and Lines. Otherwise they are all that remained of the order.
	IsRequested bool
	Progress    RefundProgress
}

// RefundProgress is the state in which a committed refund leaves its order, so that no reader sums the earlier refunds.
// The zero value is that of a first refund that closes its order, as all of earlier releases do.
type RefundProgress struct {
	// Index is the number of the order's earlier refunds.
	Index uint32
	// OpenRemainderCount counts the refunds without an amount that have left the order open, because a salvage has lost an
	// earlier refund. It keeps their event IDs distinct.
	OpenRemainderCount uint32
	// IsOpen means that money or units remain. Only then are the two sums set.
	IsOpen bool
	Amount int64
	// Quantities has the refunded units of each line of the order, or is empty if there are none.
	Quantities []int64
}

// IsWhole reports whether the refund returns the whole order at once.
func (p *RefundProgress) IsWhole() bool { return p.Index == 0 && !p.IsOpen }

func (p *RefundProgress) append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(p.Index)), uint64(p.OpenRemainderCount))
	if buffer = codec.AppendBool(buffer, p.IsOpen); !p.IsOpen {
		return buffer
	}
	buffer = codec.AppendUint(codec.AppendInt(buffer, p.Amount), uint64(len(p.Quantities)))
	for _, quantity := range p.Quantities {
		buffer = codec.AppendInt(buffer, quantity)
	}
	return buffer
}

func readRefundProgress(reader *codec.Reader) RefundProgress {
	progress := RefundProgress{Index: uint32(reader.ReadUint()), OpenRemainderCount: uint32(reader.ReadUint()), IsOpen: reader.ReadBool()}
	if progress.IsOpen {
		progress.Amount = reader.ReadInt()
		for range reader.ReadCount() {
			progress.Quantities = append(progress.Quantities, reader.ReadInt())
		}
	}
	return progress
}

// RefundStatus is that of an order or a charge. The zero value means that it has no refund.
type RefundStatus struct {
	// IsRefunded means that no money and no unit remains.
	IsRefunded bool
	// RefundedAt is the CreatedAt of the refund that set IsRefunded. It is 0 for a charge that was refunded in format 1.
	RefundedAt int64
	// Progress is that of the latest refund.
	Progress RefundProgress
}

// NewRefundStatus returns the status after a refund.
func NewRefundStatus(progress RefundProgress, createdAt int64) RefundStatus {
	if progress.IsOpen {
		return RefundStatus{Progress: progress}
	}
	return RefundStatus{IsRefunded: true, RefundedAt: createdAt, Progress: progress}
}

// CountRefunds returns the number of committed refunds.
func (s *RefundStatus) CountRefunds() uint32 {
	if s.IsRefunded || s.Progress.IsOpen {
		return s.Progress.Index + 1
	}
	return 0
}

// GetRefundedAmount takes the order's total.
func (s *RefundStatus) GetRefundedAmount(total int64) int64 {
	if s.IsRefunded {
		return total
	}
	return s.Progress.Amount
}

// GetRefundedQuantity takes the index and the quantity of one of the order's lines.
func (s *RefundStatus) GetRefundedQuantity(lineIndex int, quantity int64) int64 {
	switch {
	case s.IsRefunded:
		return quantity
	case lineIndex < len(s.Progress.Quantities):
		return s.Progress.Quantities[lineIndex]
	}
	return 0
}

// GetRemainder returns the part of the order with cart that no refund has returned.
func (s *RefundStatus) GetRemainder(cart *Cart) *RefundedPart {
	part := &RefundedPart{Amount: cart.GetTotal() - s.GetRefundedAmount(cart.GetTotal())}
	for i, line := range cart.Lines {
		if quantity := line.Quantity - s.GetRefundedQuantity(i, line.Quantity); quantity > 0 {
			part.Lines = append(part.Lines, Line{SKU: line.SKU, Quantity: quantity})
		}
	}
	return part
}

// ComputeProgress returns the progress after a further refund of the order with cart, or the decline of that refund.
// A SKU's units come from its lines in their order.
func (s *RefundStatus) ComputeProgress(cart *Cart, part *RefundedPart) (RefundProgress, Code) {
	if s.IsRefunded {
		return RefundProgress{}, AlreadyRefunded
	}
	amount, quantities := s.Progress.Amount+part.Amount, make([]int64, len(cart.Lines))
	copy(quantities, s.Progress.Quantities)
	isExceeded, isOpen := amount > cart.GetTotal(), amount < cart.GetTotal()
	for _, returned := range part.Lines {
		for i, line := range cart.Lines {
			if bytes.Equal(line.SKU, returned.SKU) {
				quantity := min(returned.Quantity, line.Quantity-quantities[i])
				quantities[i], returned.Quantity = quantities[i]+quantity, returned.Quantity-quantity
			}
		}
		isExceeded = isExceeded || returned.Quantity > 0
	}
	for i, line := range cart.Lines {
		isOpen = isOpen || quantities[i] < line.Quantity
	}
	if isExceeded {
		return RefundProgress{}, RefundExceedsOrder
	}
	progress := RefundProgress{Index: s.CountRefunds(), OpenRemainderCount: s.Progress.OpenRemainderCount}
	if !isOpen {
		return progress, OK
	}
	if progress.IsOpen, progress.Amount = true, amount; slices.Max(quantities) > 0 {
		progress.Quantities = quantities
	}
	if !part.IsRequested {
		progress.OpenRemainderCount++
	}
	return progress, OK
}

// GetRefundedPart returns what a committed Refund of the order with cart has returned. An earlier release's has no Refunded.
func (r *Request) GetRefundedPart(cart *Cart) *RefundedPart {
	if r.Refunded != nil {
		return r.Refunded
	}
	return new(RefundStatus).GetRemainder(cart)
}

// GetRefundProgress returns that of a committed Refund.
func (r *Request) GetRefundProgress() RefundProgress {
	if r.Refunded == nil {
		return RefundProgress{}
	}
	return r.Refunded.Progress
}

// PeekRefundProgress returns that of an encoded, committed Refund. An earlier release's prepare has an empty request.
func PeekRefundProgress(encoded []byte) RefundProgress {
	var request Request
	_ = request.Decode(encoded) // It was decoded before it was stored.
	return request.GetRefundProgress()
}

// The tag that precedes a RefundedPart in a Refund leaves other values for further optional fields.
const remainderTag, requestedPartTag = 1, 2

func (p *RefundedPart) append(buffer []byte) []byte {
	tag := byte(remainderTag)
	if p.IsRequested {
		tag = requestedPartTag
	}
	buffer = codec.AppendUint(codec.AppendInt(append(buffer, tag), p.Amount), uint64(len(p.Lines)))
	for _, line := range p.Lines {
		buffer = codec.AppendInt(codec.AppendBytes(buffer, line.SKU), line.Quantity)
	}
	if p.Progress.IsWhole() {
		return buffer
	}
	return p.Progress.append(buffer)
}

func readRefundedPart(reader *codec.Reader) *RefundedPart {
	tag := reader.ReadUint8()
	if tag != remainderTag && tag != requestedPartTag {
		reader.Fail()
	}
	part := &RefundedPart{IsRequested: tag == requestedPartTag, Amount: reader.ReadInt()}
	for range reader.ReadCount() {
		part.Lines = append(part.Lines, Line{SKU: reader.ReadBytes(), Quantity: reader.ReadInt()})
	}
	if reader.HasMore() {
		part.Progress = readRefundProgress(reader)
	}
	return part
}

// RefundRow is one stored refund of an order. Attempt and CreatedAt are zero for a charge that was refunded in format 1.
type RefundRow struct {
	Attempt   AttemptID
	Order     OrderID
	CreatedAt int64
	Progress  RefundProgress
}

// Append appends the encoding of r.
func (r *RefundRow) Append(buffer []byte) []byte {
	if buffer = codec.AppendInt(r.Order.append(r.Attempt.Append(buffer)), r.CreatedAt); r.Progress.IsWhole() {
		return buffer
	}
	return r.Progress.append(buffer)
}

// DecodeRefundRow decodes the output of RefundRow.Append.
func DecodeRefundRow(data []byte) (RefundRow, error) {
	reader := codec.NewReader(data)
	refund := RefundRow{Attempt: ReadAttemptID(&reader), Order: readOrderID(&reader), CreatedAt: reader.ReadInt()}
	if reader.HasMore() {
		refund.Progress = readRefundProgress(&reader)
	}
	return refund, reader.Err()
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
	return NewRefundStatus(PeekRefundProgress(e.Refund.Request), e.Refund.CreatedAt)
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
