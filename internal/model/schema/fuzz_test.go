package schema

import (
	"bytes"
	"reflect"
	"testing"
)

// checkRoundTrip requires that whatever decode accepts survives its own encoding unchanged.
func checkRoundTrip[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func(*T, []byte) []byte) {
	t.Helper()
	value, err := decode(data)
	if err != nil {
		return
	}
	again, err := decode(encode(&value, nil))
	if err != nil || !reflect.DeepEqual(again, value) {
		t.Fatalf("%x decodes to %+v, whose encoding decodes to %+v with the error %v", data, value, again, err)
	}
}

func addWithTruncations(f *testing.F, encoded []byte) {
	for size := range len(encoded) + 1 {
		f.Add(encoded[:size])
	}
}

var exampleRow = Row{Name: []byte("sku"), Quantity: MaxAmount, Price: 3, PurchaseLimit: NoPurchaseLimit, OnSale: true, Supplied: 5, WrittenOff: 1}

func newExampleRequest(operation Operation) *Request {
	return &Request{
		Operation: operation, Owner: []byte("c"), Key: []byte("k"), Amount: -MaxAmount, Order: OrderID{7, AttemptID{2, 300}}, Restock: true,
		Cart: Cart{Lines: []Line{{[]byte("a"), 1, 200}, {[]byte("b"), 3, 0}}, Tax: 1, Metadata: []MetadataEntry{{[]byte("n"), []byte("v")}}},
		Rows: []Row{exampleRow}, Patch: Patch{HasPrice: true, Price: 9}, Cursor: []byte{1, 2}, Limit: MaxPageSize,
	}
}

func FuzzDecodeRequest(f *testing.F) {
	for operation := range operationEnd + 1 {
		f.Add(newExampleRequest(operation).Append(nil))
	}
	addWithTruncations(f, newExampleRequest(Checkout).Append(nil))
	refund := newExampleRequest(Refund)
	refund.Refunded = new(RefundStatus).GetRemainder(&refund.Cart)
	addWithTruncations(f, refund.Append(nil))
	refund.Refunded.IsRequested, refund.Refunded.Progress = true, RefundProgress{Index: 3, IsOpen: true, Amount: 7, Quantities: []int64{0, 2}}
	addWithTruncations(f, refund.Append(nil))
	held := newExampleRequest(Hold)
	held.Amount = MaxHoldSeconds
	addWithTruncations(f, held.Append(nil))
	held.Cart.Hold = &HoldReference{Text: []byte(HoldID(held.Order).String()), CreatedAt: 5, ExpiresAt: 1005, UsedBy: AttemptID{3, 4}}
	held.Rows[0].Sale = &Sale{Interval{1, MaxTime}, 2, NoPurchaseLimit}
	held.Patch.HasSale, held.Patch.Sale = true, held.Rows[0].Sale
	for _, held.Operation = range []Operation{Checkout, ReleaseHold, CreateSKUs, PatchSKU} {
		addWithTruncations(f, held.Append(nil))
	}
	f.Add((&Request{Operation: ListEvents, Limit: 1, Filter: NewListFilter()}).Append(nil))
	f.Add([]byte{byte(CreateSKUs), 0, 0, 0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip(t, data, func(data []byte) (r Request, err error) {
			err = r.Decode(data)
			return r, err
		}, (*Request).Append)
		var request Request
		err := request.Decode(data)
		if count := len(request.Rows) + len(request.Cart.Lines) + len(request.Cart.Metadata); count > len(data) {
			t.Fatalf("%d bytes allocated %d elements", len(data), count)
		}
		operation, owner, key := PeekKey(data)
		if err == nil && (operation != request.Operation || !bytes.Equal(owner, request.Owner) || !bytes.Equal(key, request.Key)) {
			t.Fatalf("PeekKey(%x) = %v, %q, %q, but the request is %+v", data, operation, owner, key, request)
		}
	})
}

func FuzzDecodeResponseBody(f *testing.F) {
	record := (&Record{Attempt: AttemptID{2, 300}, Code: OutOfStock, CreatedAt: 1 << 40, SKU: []byte("a"), Request: []byte{1, 0, 0}}).Append(nil)
	addWithTruncations(f, record)
	addWithTruncations(f, (&Availability{exampleRow, 1, 2}).Append(nil))
	f.Add(AppendOrderView(nil, RefundStatus{IsRefunded: true, RefundedAt: 1}, record))
	addWithTruncations(f, AppendEvent(nil, record, record))
	f.Add((&Charge{AttemptID{2, 300}, []byte("c"), MaxAmount, 1 << 40, []byte("auth_81"), RefundStatus{true, 1, RefundProgress{Index: 2}}}).Append(nil))
	encodePage := func(page *Page, _ []byte) []byte {
		var builder PageBuilder
		for _, item := range page.Items {
			builder.Add(item)
		}
		return builder.Finish(page.Cursor, page.HasMore)
	}
	f.Add(encodePage(&Page{[][]byte{record, nil}, []byte{1}, true}, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip(t, data, DecodeRecord, (*Record).Append)
		checkRoundTrip(t, data, DecodeCharge, (*Charge).Append)
		checkRoundTrip(t, data, DecodeRow, (*Row).Append)
		checkRoundTrip(t, data, DecodeAvailability, (*Availability).Append)
		checkRoundTrip(t, data, DecodeEvent, func(event *Event, buffer []byte) []byte {
			if event.Refund == nil {
				return AppendEvent(buffer, event.Order.Append(nil), nil)
			}
			return AppendEvent(buffer, event.Order.Append(nil), event.Refund.Append(nil))
		})
		checkRoundTrip(t, data, DecodePage, encodePage)
		checkRoundTrip(t, data, DecodeOrderView, func(view *OrderView, buffer []byte) []byte {
			return AppendOrderView(buffer, view.RefundStatus, view.Record.Append(nil))
		})
	})
}

func FuzzParseOrderID(f *testing.F) {
	for _, text := range []string{OrderID{7, AttemptID{2, 300}}.String(), "3fffffffffffffffffffffff", "400000000000000000000000", "3FFFFFFFFFFFFFFFFFFFFFFF", "x", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		id, isValid := ParseOrderID([]byte(text))
		if !isValid {
			return
		}
		var request Request
		if err := request.Decode((&Request{Operation: GetOrder, Order: id}).Append(nil)); err != nil || request.Order.String() != text {
			t.Fatalf("%q reaches a group as %v with the error %v", text, request.Order, err)
		}
	})
}
