package schema

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// Record is a coordinator's decision, the idempotency record and (for a committed checkout) the order, all in one.
type Record struct {
	Attempt AttemptID
	// Code is OK for a commit and otherwise a decline.
	Code Code
	// CreatedAt is in milliseconds since the Unix epoch.
	CreatedAt int64
	// SKU is the cause of an inventory or purchase-limit decline.
	SKU []byte
	// Request is the encoded Request that produced the outcome.
	Request []byte
}

// GetOrderID returns the ID of the order that a committed checkout created.
func (r *Record) GetOrderID() OrderID {
	_, customer, _ := PeekKey(r.Request)
	return NewOrderID(customer, r.Attempt)
}

// Append appends the encoding of r.
func (r *Record) Append(buffer []byte) []byte {
	buffer = codec.AppendInt(append(r.Attempt.Append(buffer), byte(r.Code)), r.CreatedAt)
	return append(codec.AppendBytes(buffer, r.SKU), r.Request...)
}

// DecodeRecord decodes the output of Record.Append.
func DecodeRecord(data []byte) (Record, error) {
	reader := codec.NewReader(data)
	record := Record{Attempt: ReadAttemptID(&reader), Code: Code(reader.ReadUint8()), CreatedAt: reader.ReadInt(), SKU: reader.ReadBytes()}
	record.Request = reader.PeekRest()
	return record, reader.Err()
}

// OrderView is a committed checkout with its refund status.
type OrderView struct {
	RefundStatus
	Record Record
}

// AppendOrderView appends an OrderView, given its encoded Record.
func AppendOrderView(buffer []byte, status RefundStatus, record []byte) []byte {
	buffer = slices.Grow(buffer, len(record)+8)
	buffer = codec.AppendInt(codec.AppendBool(buffer, status.IsRefunded), status.RefundedAt)
	return append(status.Progress.append(buffer), record...)
}

// DecodeOrderView decodes the output of AppendOrderView.
func DecodeOrderView(data []byte) (view OrderView, err error) {
	reader := codec.NewReader(data)
	view.RefundStatus = RefundStatus{IsRefunded: reader.ReadBool(), RefundedAt: reader.ReadInt(), Progress: readRefundProgress(&reader)}
	view.Record, err = DecodeRecord(reader.PeekRest())
	return view, err
}

// Charge is the payment database's row for an order.
type Charge struct {
	Attempt           AttemptID
	Customer          []byte
	Amount, CreatedAt int64
	// Authorization is empty for a charge of the account's balance.
	Authorization []byte
	RefundStatus
}

// The flags of an encoded Charge say which optional fields follow.
const refundedFlag, authorizationFlag, progressFlag = 1, 2, 4

// GetOrderID returns the ID of the charge's order.
func (c *Charge) GetOrderID() OrderID {
	return NewOrderID(c.Customer, c.Attempt)
}

// Append appends the encoding of c.
func (c *Charge) Append(buffer []byte) []byte {
	buffer = codec.AppendBytes(c.Attempt.Append(buffer), c.Customer)
	buffer = append(codec.AppendInt(codec.AppendInt(buffer, c.Amount), c.CreatedAt), 0)
	flagsIndex := len(buffer) - 1
	if c.IsRefunded {
		buffer[flagsIndex] |= refundedFlag
		buffer = codec.AppendInt(buffer, c.RefundedAt)
	}
	if len(c.Authorization) > 0 {
		buffer[flagsIndex] |= authorizationFlag
		buffer = codec.AppendBytes(buffer, c.Authorization)
	}
	if !c.Progress.IsWhole() {
		buffer[flagsIndex] |= progressFlag
		buffer = c.Progress.append(buffer)
	}
	return buffer
}

// DecodeCharge decodes the output of Charge.Append.
func DecodeCharge(data []byte) (Charge, error) {
	reader := codec.NewReader(data)
	charge := Charge{
		Attempt: ReadAttemptID(&reader), Customer: reader.ReadBytes(),
		Amount: reader.ReadInt(), CreatedAt: reader.ReadInt(),
	}
	flags := reader.ReadUint8()
	if flags&refundedFlag != 0 {
		charge.RefundStatus = RefundStatus{IsRefunded: true, RefundedAt: reader.ReadInt()}
	}
	if flags&authorizationFlag != 0 {
		charge.Authorization = reader.ReadBytes()
	}
	if flags&progressFlag != 0 {
		charge.Progress = readRefundProgress(&reader)
	}
	if flags&^(refundedFlag|authorizationFlag|progressFlag) != 0 {
		reader.Fail()
	}
	return charge, reader.Err()
}

// NoPurchaseLimit is the Row.PurchaseLimit of a SKU without a limit.
const NoPurchaseLimit = -1

// Row is an account or a SKU. An account uses only Name, Quantity and Supplied.
type Row struct {
	Name []byte
	// Quantity is the balance or the stock.
	Quantity             int64
	Price, PurchaseLimit int64
	OnSale               bool
	// Sale is nil unless one is set, whether or not it applies now.
	Sale *Sale
	// Supplied is the initial quantity plus all deposits, withdrawals and adjustments, and WrittenOff counts the units
	// of refunds without restock, both modulo 2^53. Groups set them for audits. The whole-database lists (which take
	// the parameter group=NAME, to read one group) show them as "supplied" and, for SKUs, "written_off".
	Supplied, WrittenOff int64
	Version              Version
}

// ToSigned returns the number nearest to 0 that equals value modulo 2^53.
func ToSigned(value int64) int64 {
	const unusedBitCount = 64 - 53
	return value << unusedBitCount >> unusedBitCount
}

// GetUnwrappedSupplied returns Supplied without its modulus, provided that orders have taken less than 2^52.
func (r *Row) GetUnwrappedSupplied() int64 { return r.Quantity + ToSigned(r.Supplied-r.Quantity) }

// Append appends the encoding of r.
func (r *Row) Append(buffer []byte) []byte {
	return codec.AppendUint(r.appendAttributes(buffer), uint64(r.Version))
}

// appendAttributes omits Version, which a request cannot set.
func (r *Row) appendAttributes(buffer []byte) []byte {
	buffer = codec.AppendInt(codec.AppendBytes(buffer, r.Name), r.Quantity)
	buffer = appendBoolAndSale(codec.AppendInt(codec.AppendInt(buffer, r.Price), r.PurchaseLimit), r.OnSale, r.Sale)
	return codec.AppendInt(codec.AppendInt(buffer, r.Supplied), r.WrittenOff)
}

func readRow(reader *codec.Reader) Row {
	row := readRowAttributes(reader)
	row.Version = Version(reader.ReadUint())
	return row
}

func readRowAttributes(reader *codec.Reader) Row {
	row := Row{Name: reader.ReadBytes(), Quantity: reader.ReadInt(), Price: reader.ReadInt(), PurchaseLimit: reader.ReadInt()}
	row.OnSale, row.Sale = readBoolAndSale(reader)
	row.Supplied, row.WrittenOff = reader.ReadInt(), reader.ReadInt()
	return row
}

// DecodeRow decodes the output of Row.Append.
func DecodeRow(data []byte) (Row, error) {
	reader := codec.NewReader(data)
	row := readRow(&reader)
	return row, reader.Err()
}

// Availability is a SKU with the bounds that in-doubt transactions leave on its stock.
type Availability struct {
	Row                Row
	MinStock, MaxStock int64
}

// Append appends the encoding of a.
func (a *Availability) Append(buffer []byte) []byte {
	return codec.AppendInt(codec.AppendInt(a.Row.Append(buffer), a.MinStock), a.MaxStock)
}

// DecodeAvailability decodes the output of Availability.Append.
func DecodeAvailability(data []byte) (Availability, error) {
	reader := codec.NewReader(data)
	availability := Availability{Row: readRow(&reader), MinStock: reader.ReadInt(), MaxStock: reader.ReadInt()}
	return availability, reader.Err()
}

// MaxPageBytes is the size after which a group ends a page early, so that one list cannot delay its writes.
const MaxPageBytes = 256 << 10

// Page is a part of one group's list.
type Page struct {
	Items [][]byte
	// Cursor continues after the last item. HasMore is false at the current end of the list.
	Cursor  []byte
	HasMore bool
}

// PageBuilder encodes a Page.
type PageBuilder struct {
	// Limit is the maximum number of items.
	Limit     int
	itemCount int
	items     []byte
}

// Add appends an encoded item.
func (b *PageBuilder) Add(item []byte) {
	b.items = codec.AppendBytes(b.items, item)
	b.itemCount++
}

// IsFull reports whether the page has reached Limit or MaxPageBytes.
func (b *PageBuilder) IsFull() bool { return b.itemCount >= b.Limit || len(b.items) >= MaxPageBytes }

// Finish returns the encoded Page.
func (b *PageBuilder) Finish(cursor []byte, hasMore bool) []byte {
	buffer := make([]byte, 0, len(cursor)+len(b.items)+4)
	return append(codec.AppendBool(codec.AppendBytes(buffer, cursor), hasMore), b.items...)
}

// Encode returns the encoding of p.
func (p *Page) Encode() []byte {
	var builder PageBuilder
	for _, item := range p.Items {
		builder.Add(item)
	}
	return builder.Finish(p.Cursor, p.HasMore)
}

// DecodePage decodes the output of PageBuilder.Finish.
func DecodePage(data []byte) (Page, error) {
	reader := codec.NewReader(data)
	page := Page{Cursor: reader.ReadBytes(), HasMore: reader.ReadBool()}
	for reader.HasMore() {
		page.Items = append(page.Items, reader.ReadBytes())
	}
	return page, reader.Err()
}
