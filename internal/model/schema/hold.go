package schema

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

const (
	// MaxHoldSeconds is the longest lifetime of a hold.
	MaxHoldSeconds = 86_400
	// MaxActiveHoldCount applies to each customer.
	MaxActiveHoldCount = 100

	holdIDPrefix = "h-"
	// holdTag takes the position of a Checkout's line count, which is never that large, before its HoldReference.
	holdTag = 127
)

// HoldID is the customer's slot and the attempt that committed the hold.
type HoldID OrderID

// AppendText appends the public hold_id, whose prefix keeps it from being taken for an order_id.
func (id HoldID) AppendText(buffer []byte) ([]byte, error) {
	return OrderID(id).AppendText(append(buffer, holdIDPrefix...))
}

func (id HoldID) String() string { return holdIDPrefix + OrderID(id).String() }

// ParseHoldID decodes a public hold_id. It returns zero and false for text that AppendText cannot have produced.
func ParseHoldID(text []byte) (HoldID, bool) {
	if digits, hasPrefix := bytes.CutPrefix(text, []byte(holdIDPrefix)); hasPrefix {
		if id, isValid := ParseOrderID(digits); isValid {
			return HoldID(id), true
		}
	}
	return HoldID{}, false
}

// GetReleaseKey returns the idempotency key of the hold's release or expiry. No client's key has a control character.
func (id HoldID) GetReleaseKey() []byte {
	return OrderID(id).AppendKey(make([]byte, 1, 1+OrderKeySize))
}

// HoldReference is the part of a Checkout or a ReleaseHold that describes its hold, whose ID is Request.Order.
type HoldReference struct {
	// Text is the hold_id of a Checkout as the client has sent it, which may name no hold.
	Text []byte
	// The coordinator sets the other fields, so that a record is complete without that of its hold.
	CreatedAt, ExpiresAt int64
	// UsedBy is the order's attempt in a ReleaseHold that is declined with HoldNotActive.
	UsedBy AttemptID
}

// IsDetached reports whether a committed Checkout has taken its units from the stock, because salvage has lost its hold.
func (h *HoldReference) IsDetached() bool { return h.ExpiresAt == 0 }

func (h *HoldReference) append(buffer []byte) []byte {
	buffer = codec.AppendInt(codec.AppendBytes(buffer, h.Text), h.CreatedAt)
	return h.UsedBy.Append(codec.AppendInt(buffer, h.ExpiresAt-h.CreatedAt))
}

func readHoldReference(reader *codec.Reader) HoldReference {
	h := HoldReference{Text: reader.ReadBytes(), CreatedAt: reader.ReadInt()}
	h.ExpiresAt, h.UsedBy = h.CreatedAt+reader.ReadInt(), ReadAttemptID(reader)
	return h
}

// skipHoldTag reports whether a HoldReference follows.
func skipHoldTag(reader *codec.Reader) bool {
	rest := reader.PeekRest()
	return len(rest) > 0 && rest[0] == holdTag && reader.ReadUint8() == holdTag
}

// PeekHold returns the reference of an encoded Checkout that has one, or of a ReleaseHold that a coordinator has completed.
func PeekHold(request []byte) (hold HoldReference, hasHold bool) {
	reader := codec.NewReader(request)
	operation, _, _ := Operation(reader.ReadUint8()), reader.ReadBytes(), reader.ReadBytes()
	if (operation != Checkout && operation != ReleaseHold) || !skipHoldTag(&reader) {
		return hold, false
	}
	return readHoldReference(&reader), true
}

// PeekHoldCustomer returns the customer of an encoded request that creates or names a hold, and otherwise nil.
func PeekHoldCustomer(request []byte) []byte {
	reader := codec.NewReader(request)
	operation, customer, _ := Operation(reader.ReadUint8()), reader.ReadBytes(), reader.ReadBytes()
	if operation == Hold || operation == ReleaseHold || operation == Checkout && skipHoldTag(&reader) {
		return customer
	}
	return nil
}

// GetHoldExpiry takes the record of a Hold.
func (r *Record) GetHoldExpiry() int64 {
	reader := codec.NewReader(r.Request)
	_, _, _ = reader.ReadUint8(), reader.ReadBytes(), reader.ReadBytes()
	for range reader.ReadCount() {
		readLine(&reader)
	}
	return r.CreatedAt + 1000*reader.ReadInt()
}

// HoldStatus is stored on disk.
type HoldStatus uint8

// Only HoldActive can change.
const (
	HoldActive HoldStatus = iota
	HoldUsed
	HoldReleased
	HoldExpired
)

// String returns the status's name in the HTTP API.
func (s HoldStatus) String() string { return [...]string{"active", "used", "released", "expired"}[s] }

// HoldState says whether and how a hold has ended. The zero value is that of an active hold.
type HoldState struct {
	Status HoldStatus
	// EndedBy is the attempt of the checkout or the release.
	EndedBy AttemptID
}

// Append appends the encoding of s, which is one byte for an active hold.
func (s HoldState) Append(buffer []byte) []byte {
	if buffer = append(buffer, byte(s.Status)); s.Status == HoldActive {
		return buffer
	}
	return s.EndedBy.Append(buffer)
}

// ReadHoldState reads a value written by HoldState.Append.
func ReadHoldState(reader *codec.Reader) HoldState {
	switch status := HoldStatus(reader.ReadUint8()); {
	case status > HoldExpired:
		reader.Fail()
	case status != HoldActive:
		return HoldState{status, ReadAttemptID(reader)}
	}
	return HoldState{}
}

// HoldView is a committed hold with its state. Its encoding is that of the HoldState and that of the hold's Record.
type HoldView struct {
	HoldState
	ID                   HoldID
	Customer             []byte
	Lines                []Line
	CreatedAt, ExpiresAt int64
}

// DecodeHoldView decodes the body of a response to GetHold.
func DecodeHoldView(data []byte) (HoldView, error) {
	reader := codec.NewReader(data)
	state := ReadHoldState(&reader)
	record, err := DecodeRecord(reader.PeekRest())
	if err != nil {
		return HoldView{}, err
	}
	var request Request
	err = request.Decode(record.Request)
	view := NewHoldView(&record, &request)
	view.HoldState = state
	return view, err
}

// NewHoldView returns the hold as of a record with its decoded request: a committed Hold, a committed Checkout with a
// HoldReference, or any ReleaseHold. A release from the hold's ExpiresAt on is its expiry, whoever has requested it.
func NewHoldView(record *Record, request *Request) HoldView {
	view := HoldView{Customer: request.Owner, Lines: request.Cart.Lines}
	hold := request.Cart.Hold
	if hold == nil {
		view.ID, view.CreatedAt, view.ExpiresAt = HoldID(record.GetOrderID()), record.CreatedAt, record.GetHoldExpiry()
		return view
	}
	view.ID, view.CreatedAt, view.ExpiresAt, view.EndedBy = HoldID(request.Order), hold.CreatedAt, hold.ExpiresAt, record.Attempt
	switch {
	case request.Operation == Checkout:
		view.Status = HoldUsed
	case record.Code != OK:
		view.Status, view.EndedBy = HoldUsed, hold.UsedBy
	case record.CreatedAt < hold.ExpiresAt:
		view.Status = HoldReleased
	default:
		view.Status = HoldExpired
	}
	return view
}

// NewRelease returns the ReleaseHold that a coordinator stores.
func (v *HoldView) NewRelease() Request {
	cart := Cart{Lines: v.Lines, Hold: &HoldReference{CreatedAt: v.CreatedAt, ExpiresAt: v.ExpiresAt}}
	return Request{Operation: ReleaseHold, Owner: v.Customer, Key: v.ID.GetReleaseKey(), Order: OrderID(v.ID), Cart: cart}
}

// GetOrderID requires the status HoldUsed.
func (v *HoldView) GetOrderID() OrderID { return OrderID{Slot: v.ID.Slot, Attempt: v.EndedBy} }

// GetStockSign returns the sign with which a commit of r takes its Cart.Lines from the stock. A hold's checkout takes none.
func (r *Request) GetStockSign() int64 {
	switch {
	case r.Operation == Hold || r.Operation == Checkout && (r.Cart.Hold == nil || r.Cart.Hold.IsDetached()):
		return 1
	case r.Operation == ReleaseHold:
		return -1
	}
	return 0
}
