// Package schema defines the requests, responses and stored rows that the HTTP layer and the groups exchange.
// Decoded byte slices alias their input. All encodings here are part of the disk and wire formats.
package schema

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// MaxAmount is the largest amount, balance or stock.
const MaxAmount = 1<<53 - 1

// Operation is the type of a request.
type Operation uint8

// Each comment gives the serving group, the Request fields that are used, and the Body of a response with code OK.
const (
	// Keyed writes go to the order group of Owner's slot (for Refund, of Order.Slot). The Body is a Record,
	// whose Code is the outcome. Other response codes: KeyReused, and NotFound for Refund.
	Checkout   Operation = iota + 1 // Owner (customer), Key, Cart
	Deposit                         // Owner (customer), Key, Amount
	Withdrawal                      // Owner (customer), Key, Amount
	Adjustment                      // Owner (SKU), Key, Amount (signed)
	Refund                          // Order, Key, Restock, and Refunded for a part; the coordinator sets Owner, and completes Refunded
	Cancel                          // Owner (customer), Key; the Record is that of whichever request used the key

	// Rows must have distinct names. The Body is a varint, the number of rows created.
	CreateAccounts // order group: Rows, all of which belong to that order group and to one payment group
	CreateSKUs     // inventory group: Rows
	PatchSKU       // inventory group: Owner, Patch; Row

	GetOutcome      // order group: Owner (customer), Key; Record of any operation
	GetOrder        // order group: Order; OrderView
	GetCharge       // payment group: Order; Charge
	GetRow          // payment or inventory group: Owner; Row
	GetAvailability // inventory group: Owner; Availability

	// Lists use Cursor and Limit, and the Body is a Page. A Page can have fewer than Limit items and still continue.
	ListOrders  // order group: Owner (customer), or empty for the whole group; items are OrderView
	ListCharges // payment group: Owner (customer), or empty for the whole group; items are Charge
	ListRows    // payment or inventory group: Names, or none for the whole group; items are Row
	ListEvents  // order group; items are Event; Page.Cursor is always set

	Ping // any group: OK from a leader that can serve

	Maintain // any group: Argument; GroupState
	Export   // any group: Argument, Cursor, Limit; Page

	GetAdjustment // order group: Owner (SKU), Key; Record

	ListAvailability // inventory group: Names, Limit; one Page of Availability
	WatchEvents      // order group: Cursor, which is empty or a FeedChange.Token; FeedChange

	// Hold and ReleaseHold are keyed writes.
	Hold        // Owner (customer), Key, Cart.Lines, Amount (the lifetime in seconds)
	ReleaseHold // Order (the hold); the coordinator sets Owner, Key and Cart. The Record's Code is HoldNotActive for a used hold.
	GetHold     // order group: Order (the hold); HoldView
	ListHolds   // order group; a list of HoldView, in the order of their expiry
	operationEnd
)

// IsKeyed reports whether the operation stores an outcome under an idempotency key.
func (o Operation) IsKeyed() bool {
	return o >= Checkout && o <= Cancel || o == Hold || o == ReleaseHold
}

// IsMaintenance reports whether the operation has a Maintenance as its Argument.
func (o Operation) IsMaintenance() bool { return o == Maintain || o == Export }

// Request is the union of all operations' parameters.
type Request struct {
	Operation Operation
	Owner     []byte
	Key       []byte
	Cart      Cart
	Amount    int64
	Order     OrderID
	Restock   bool
	// Refunded is nil in a client's refund of all that remains, and in the record of one that an earlier release stored.
	Refunded *RefundedPart
	Rows     []Row
	Patch    Patch
	// Cursor is empty for the first page, and otherwise a Page.Cursor from the same group.
	Cursor []byte
	Limit  int
	// Filter, unless it is nil, restricts ListEvents, and a whole group's ListOrders or ListCharges.
	Filter *ListFilter
	// Names restricts ListRows to one page with those of these rows that exist. It has at most Limit elements.
	// In a stored ReleaseHold it has the SKUs whose units are written off, because their stock would exceed MaxAmount.
	Names [][]byte
	// Argument is an encoded Maintenance.
	Argument []byte

	// spareHold is a Cart.Hold from before Reset, for the next Decode that needs one.
	spareHold *HoldReference
}

// Line is one line of a cart.
type Line struct {
	SKU                 []byte
	Quantity, UnitPrice int64
}

// Compare defines the order in which two lists of lines are compared.
func (l Line) Compare(other Line) int {
	return cmp.Or(bytes.Compare(l.SKU, other.SKU), cmp.Compare(l.Quantity, other.Quantity), cmp.Compare(l.UnitPrice, other.UnitPrice))
}

// MetadataEntry is one pair of a cart's metadata.
type MetadataEntry struct{ Name, Value []byte }

// Cart is a validated checkout body: its total, and the summed quantity of each SKU, are within [0, MaxAmount].
type Cart struct {
	Lines                   []Line
	Tax, Shipping, Discount int64
	// Metadata is sorted by name, so that equal metadata has one encoding.
	Metadata []MetadataEntry
	Payment  Payment
	// Hold is nil unless the lines are those of a hold. Request.Decode then sets Order to its ID, or to zero.
	Hold *HoldReference
}

// Payment is a card authorization for at least a cart's total. The zero value pays from the account's balance.
type Payment struct {
	Authorization []byte
	Amount        int64
}

// IsCard reports whether p is not the zero value.
func (p *Payment) IsCard() bool { return len(p.Authorization) > 0 }

// GetTotal returns the amount to charge.
func (c *Cart) GetTotal() int64 {
	total := c.Tax + c.Shipping - c.Discount
	for _, line := range c.Lines {
		total += line.Quantity * line.UnitPrice
	}
	return total
}

// Patch changes those attributes of a SKU whose Has field is set.
type Patch struct {
	HasPrice, HasPurchaseLimit, HasOnSale, HasSale bool
	Price, PurchaseLimit                           int64
	OnSale                                         bool
	// Sale is nil to clear it.
	Sale *Sale
	// ExpectedVersions must contain the row's Version, or the code is PreconditionFailed. Only the first release's log
	// commands have none, and they apply to any version.
	ExpectedVersions []Version
	// OmitsStock makes the response wait for no transaction in doubt. Its Row then has only the attributes and the Version.
	OmitsStock bool
}

// PeekOperation returns the operation of an encoded request, or 0.
func PeekOperation(request []byte) Operation {
	if len(request) == 0 {
		return 0
	}
	return Operation(request[0])
}

// PeekKey returns the leading fields of an encoded request without decoding the rest.
func PeekKey(request []byte) (operation Operation, owner, key []byte) {
	reader := codec.NewReader(request)
	return Operation(reader.ReadUint8()), reader.ReadBytes(), reader.ReadBytes()
}

// PeekLines yields the lines of an encoded checkout, hold or release without decoding the rest.
func PeekLines(request []byte) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		reader := codec.NewReader(request)
		_, _, _ = reader.ReadUint8(), reader.ReadBytes(), reader.ReadBytes()
		if skipHoldTag(&reader) {
			readHoldReference(&reader)
		}
		for range reader.ReadCount() {
			if !yield(readLine(&reader)) {
				return
			}
		}
	}
}

func readLine(reader *codec.Reader) Line {
	return Line{SKU: reader.ReadBytes(), Quantity: reader.ReadInt(), UnitPrice: reader.ReadInt()}
}

// Encode is Append(nil), with one allocation for a typical request.
func (r *Request) Encode() []byte {
	const typicalSize = 512
	return bytes.Clone(r.Append(make([]byte, 0, typicalSize)))
}

// Append appends the encoding of r.
func (r *Request) Append(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(append(buffer, byte(r.Operation)), r.Owner), r.Key)
	switch r.Operation {
	case Checkout:
		buffer = r.Cart.append(buffer)
	case Hold:
		buffer = codec.AppendInt(r.Cart.appendLines(buffer), r.Amount)
	case ReleaseHold:
		buffer = r.Order.append(r.Cart.appendLines(buffer))
		for _, name := range r.Names {
			buffer = codec.AppendBytes(buffer, name)
		}
	case GetHold:
		buffer = r.Order.append(buffer)
	case Deposit, Withdrawal, Adjustment:
		buffer = codec.AppendInt(buffer, r.Amount)
	case Refund, GetOrder, GetCharge:
		buffer = codec.AppendBool(r.Order.append(buffer), r.Restock)
		if r.Refunded != nil {
			buffer = r.Refunded.append(buffer)
		}
	case CreateAccounts, CreateSKUs:
		buffer = codec.AppendUint(buffer, uint64(len(r.Rows)))
		for i := range r.Rows {
			buffer = r.Rows[i].appendAttributes(buffer)
		}
	case PatchSKU:
		p := &r.Patch
		buffer = codec.AppendInt(codec.AppendBool(buffer, p.HasPrice), p.Price)
		buffer = codec.AppendInt(codec.AppendBool(buffer, p.HasPurchaseLimit), p.PurchaseLimit)
		buffer = codec.AppendBool(codec.AppendBool(buffer, p.HasOnSale), p.OnSale)
		buffer = codec.AppendUint(buffer, uint64(len(p.ExpectedVersions)))
		for _, version := range p.ExpectedVersions {
			buffer = codec.AppendUint(buffer, uint64(version))
		}
		buffer = appendBoolAndSale(codec.AppendBool(buffer, p.OmitsStock), p.HasSale, p.Sale)
	case ListOrders, ListCharges, ListRows, ListEvents, ListAvailability, WatchEvents, ListHolds, Export:
		buffer = codec.AppendUint(codec.AppendBytes(buffer, r.Cursor), uint64(r.Limit))
		if r.Filter != nil {
			buffer = r.Filter.append(buffer)
		}
		for _, name := range r.Names {
			buffer = codec.AppendBytes(buffer, name)
		}
	}
	if r.Operation.IsMaintenance() {
		buffer = codec.AppendBytes(buffer, r.Argument)
	}
	return buffer
}

// WritesOff reports whether a ReleaseHold writes off its units of sku.
func (r *Request) WritesOff(sku []byte) bool {
	return slices.ContainsFunc(r.Names, func(name []byte) bool { return bytes.Equal(name, sku) })
}

// MaxPageSize is the largest Request.Limit.
const MaxPageSize = 10_000

// Reset empties r, and keeps the memory of its slices and of Cart.Hold.
func (r *Request) Reset() {
	lines, metadata, rows := r.Cart.Lines[:0], r.Cart.Metadata[:0], r.Rows[:0]
	hold := cmp.Or(r.Cart.Hold, r.spareHold)
	*r = Request{} // The compiler would build any other literal on the stack, and copy it.
	r.Cart.Lines, r.Cart.Metadata, r.Rows, r.spareHold = lines, metadata, rows, hold
}

// Decode replaces r, reusing the memory that Reset keeps.
func (r *Request) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.Reset()
	r.Operation, r.Owner, r.Key = Operation(reader.ReadUint8()), reader.ReadBytes(), reader.ReadBytes()
	switch r.Operation {
	case Checkout:
		r.readLines(&reader)
		if r.Cart.readAfterLines(&reader); r.Cart.Hold != nil {
			id, _ := ParseHoldID(r.Cart.Hold.Text)
			r.Order = OrderID(id)
		}
	case Hold:
		r.readLines(&reader)
		if r.Amount = reader.ReadInt(); r.Cart.Hold != nil || r.Amount < 1 || r.Amount > MaxHoldSeconds {
			reader.Fail()
		}
	case ReleaseHold:
		r.readLines(&reader)
		r.Order = readOrderID(&reader)
		for reader.HasMore() && len(r.Names) < len(r.Cart.Lines) {
			r.Names = append(r.Names, reader.ReadBytes())
		}
	case GetHold:
		r.Order = readOrderID(&reader)
	case Deposit, Withdrawal, Adjustment:
		r.Amount = reader.ReadInt()
	case Refund, GetOrder, GetCharge:
		r.Order, r.Restock = readOrderID(&reader), reader.ReadBool()
		if r.Operation == Refund && reader.HasMore() {
			r.Refunded = readRefundedPart(&reader)
		}
	case CreateAccounts, CreateSKUs:
		for range reader.ReadCount() {
			r.Rows = append(r.Rows, readRowAttributes(&reader))
		}
	case PatchSKU:
		r.Patch = Patch{
			HasPrice: reader.ReadBool(), Price: reader.ReadInt(),
			HasPurchaseLimit: reader.ReadBool(), PurchaseLimit: reader.ReadInt(),
			HasOnSale: reader.ReadBool(), OnSale: reader.ReadBool(),
		}
		if reader.HasMore() { // Earlier releases' log commands end before this field or a later one.
			for range reader.ReadCount() {
				r.Patch.ExpectedVersions = append(r.Patch.ExpectedVersions, Version(reader.ReadUint()))
			}
		}
		if r.Patch.OmitsStock = reader.HasMore() && reader.ReadBool(); reader.HasMore() {
			r.Patch.HasSale, r.Patch.Sale = readBoolAndSale(&reader)
		}
	case ListOrders, ListCharges, ListRows, ListEvents, ListAvailability, WatchEvents, ListHolds, Export:
		r.Cursor, r.Limit = reader.ReadBytes(), int(min(max(reader.ReadUint(), 1), MaxPageSize))
		if r.Operation.hasFilter() && reader.HasMore() {
			r.Filter = readListFilter(&reader)
		}
		for (r.Operation == ListRows || r.Operation == ListAvailability) && reader.HasMore() && len(r.Names) < r.Limit {
			r.Names = append(r.Names, reader.ReadBytes())
		}
	default:
		if r.Operation == 0 || r.Operation >= operationEnd {
			return fmt.Errorf("unknown operation %d", r.Operation)
		}
	}
	if r.Operation.IsMaintenance() {
		r.Argument = reader.ReadBytes()
	}
	if reader.HasMore() {
		return fmt.Errorf("operation %d has %d bytes of unknown fields", r.Operation, len(reader.PeekRest()))
	}
	return reader.Err()
}

// appendLines includes Hold.
func (c *Cart) appendLines(buffer []byte) []byte {
	if c.Hold != nil {
		buffer = c.Hold.append(append(buffer, holdTag))
	}
	buffer = codec.AppendUint(buffer, uint64(len(c.Lines)))
	for _, line := range c.Lines {
		buffer = codec.AppendInt(codec.AppendInt(codec.AppendBytes(buffer, line.SKU), line.Quantity), line.UnitPrice)
	}
	return buffer
}

func (c *Cart) append(buffer []byte) []byte {
	buffer = codec.AppendInt(codec.AppendInt(codec.AppendInt(c.appendLines(buffer), c.Tax), c.Shipping), c.Discount)
	buffer = codec.AppendUint(buffer, uint64(len(c.Metadata)))
	for _, entry := range c.Metadata {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, entry.Name), entry.Value)
	}
	if c.Payment.IsCard() {
		buffer = codec.AppendInt(codec.AppendBytes(buffer, c.Payment.Authorization), c.Payment.Amount)
	}
	return buffer
}

func (r *Request) readLines(reader *codec.Reader) {
	c := &r.Cart
	if skipHoldTag(reader) {
		if c.Hold, r.spareHold = r.spareHold, nil; c.Hold == nil {
			c.Hold = new(HoldReference)
		}
		*c.Hold = readHoldReference(reader)
	}
	for range reader.ReadCount() {
		c.Lines = append(c.Lines, readLine(reader))
	}
}

func (c *Cart) readAfterLines(reader *codec.Reader) {
	c.Tax, c.Shipping, c.Discount = reader.ReadInt(), reader.ReadInt(), reader.ReadInt()
	for range reader.ReadCount() {
		c.Metadata = append(c.Metadata, MetadataEntry{Name: reader.ReadBytes(), Value: reader.ReadBytes()})
	}
	if reader.HasMore() {
		c.Payment = Payment{Authorization: reader.ReadBytes(), Amount: reader.ReadInt()}
		if !c.Payment.IsCard() {
			reader.Fail()
		}
	}
}
