package render

import (
	"fmt"
	"net/http"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Renderer converts the bodies of the groups' responses. It reuses its scratch space, so it is not concurrent.
type Renderer struct {
	request    schema.Request
	timestamps timestampCache
}

// AppendFunc appends the JSON form of one encoded item.
type AppendFunc func(r *Renderer, buffer, item []byte) ([]byte, error)

// GetRecordStatusCode returns the HTTP status of a stored outcome.
func GetRecordStatusCode(record *schema.Record) int {
	if record.Code == schema.OK {
		return http.StatusCreated
	}
	return ConvertCode(record.Code).GetStatusCode()
}

// AppendRecord appends the response to the write that stored record. The bytes depend on record alone, so that
// every replay equals the first response.
func (r *Renderer) AppendRecord(buffer []byte, record *schema.Record) ([]byte, error) {
	if record.Code != schema.OK {
		return appendDecline(buffer, record), nil
	}
	switch schema.PeekOperation(record.Request) {
	case schema.Checkout:
		return r.appendOrder(buffer, record, nil)
	case schema.Hold:
		return r.AppendHoldRecord(buffer, record)
	}
	request := &r.request
	if err := request.Decode(record.Request); err != nil {
		return buffer, err
	}
	switch request.Operation {
	case schema.Deposit, schema.Withdrawal:
		buffer = AppendInteger(appendString(buffer, `{"customer_id":`, request.Owner), `,"amount":`, request.Amount)
	case schema.Adjustment:
		buffer = AppendInteger(appendString(buffer, `{"sku":`, request.Owner), `,"delta":`, request.Amount)
	case schema.Refund:
		buffer = appendString(appendOrderID(buffer, `{"order_id":`, request.Order), `,"customer_id":`, request.Owner)
		if request.Refunded != nil { // The first response of an earlier release had none of these members.
			buffer = appendRefundMembers(append(buffer, ','), record.GetRefundID(), request.Refunded)
		}
		buffer = AppendBool(buffer, `,"restock":`, request.Restock)
	default:
		return buffer, fmt.Errorf("committed record has operation %d", request.Operation)
	}
	buffer = appendString(buffer, `,"idempotency_key":`, request.Key)
	return append(appendTimestamp(buffer, `,"created_at":`, record.CreatedAt), '}'), nil
}

func appendDecline(buffer []byte, record *schema.Record) []byte {
	sku, detail := record.SKU, ""
	if operation, owner, _ := schema.PeekKey(record.Request); operation == schema.Adjustment {
		sku = owner
	} else if operation == schema.Hold && record.Code == schema.LimitExceeded {
		detail = fmt.Sprintf("the customer has %d active holds, which is the limit", schema.MaxActiveHoldCount)
	}
	buffer = appendProblemMembers(buffer, ConvertCode(record.Code), detail)
	if len(sku) > 0 {
		buffer = appendString(buffer, `,"sku":`, sku)
	}
	return append(buffer, '}')
}

// AppendCheckoutOutcome appends the summary of the record of a checkout, a hold or a cancellation.
func AppendCheckoutOutcome(buffer []byte, record *schema.Record) []byte {
	if record.Code == schema.OK && schema.PeekOperation(record.Request) == schema.Hold {
		return append(appendHoldID(buffer, `{"status":"committed","hold_id":`, schema.HoldID(record.GetOrderID())), '}')
	}
	if record.Code == schema.OK {
		return append(appendOrderID(buffer, `{"status":"committed","order_id":`, record.GetOrderID()), '}')
	}
	buffer = appendText(buffer, `{"status":"declined","code":`, record.Code.String())
	if len(record.SKU) > 0 {
		buffer = appendString(buffer, `,"sku":`, record.SKU)
	}
	return append(buffer, '}')
}

var operationNames = map[schema.Operation]string{
	schema.Checkout: "checkout", schema.Deposit: "deposit", schema.Withdrawal: "withdrawal",
	schema.Adjustment: "adjustment", schema.Refund: "refund", schema.Cancel: "cancel", schema.Hold: "hold",
}

// AppendKeyRecord appends an encoded Record as its operation and its stored response.
func (r *Renderer) AppendKeyRecord(buffer, item []byte) ([]byte, error) {
	record, err := schema.DecodeRecord(item)
	if err != nil {
		return buffer, err
	}
	buffer = appendText(buffer, `{"operation":`, operationNames[schema.PeekOperation(record.Request)])
	buffer = AppendInteger(buffer, `,"status_code":`, int64(GetRecordStatusCode(&record)))
	buffer, err = r.AppendRecord(append(buffer, `,"body":`...), &record)
	return append(buffer, '}'), err
}

// AppendOrder appends an encoded OrderView.
func (r *Renderer) AppendOrder(buffer, item []byte) ([]byte, error) {
	view, err := schema.DecodeOrderView(item)
	if err != nil {
		return buffer, err
	}
	return r.appendOrder(buffer, &view.Record, &view.RefundStatus)
}

func (r *Renderer) appendOrder(buffer []byte, record *schema.Record, status *schema.RefundStatus) ([]byte, error) {
	if err := r.request.Decode(record.Request); err != nil {
		return buffer, err
	}
	cart := &r.request.Cart
	buffer = appendOrderID(buffer, `{"order_id":`, record.GetOrderID())
	buffer = appendString(buffer, `,"customer_id":`, r.request.Owner)
	buffer = appendString(buffer, `,"idempotency_key":`, r.request.Key)
	buffer = AppendInteger(appendLines(buffer, cart.Lines), `,"tax":`, cart.Tax)
	buffer = AppendInteger(buffer, `,"shipping":`, cart.Shipping)
	buffer = AppendInteger(buffer, `,"discount":`, cart.Discount)
	buffer = append(buffer, `,"metadata":{`...)
	for i, entry := range cart.Metadata {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendString(appendString(buffer, "", entry.Name), ":", entry.Value)
	}
	buffer = AppendInteger(buffer, `},"total":`, cart.GetTotal())
	if cart.Payment.IsCard() {
		buffer = appendString(buffer, `,"payment":{"authorization":`, cart.Payment.Authorization)
		buffer = append(AppendInteger(buffer, `,"amount":`, cart.Payment.Amount), '}')
	}
	if cart.Hold != nil {
		buffer = appendString(buffer, `,"hold_id":`, cart.Hold.Text)
	}
	buffer = r.timestamps.appendTimestamp(buffer, `,"created_at":`, record.CreatedAt)
	if status != nil && len(status.Progress.Quantities) > 0 {
		buffer = appendRefundedLines(buffer, cart, status)
	}
	return append(appendStatus(buffer, status, cart.GetTotal()), '}'), nil
}

func appendLines(buffer []byte, lines []schema.Line) []byte {
	buffer = append(buffer, `,"lines":[`...)
	for i, line := range lines {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		buffer = AppendInteger(appendString(buffer, `{"sku":`, line.SKU), `,"quantity":`, line.Quantity)
		buffer = append(AppendInteger(buffer, `,"unit_price":`, line.UnitPrice), '}')
	}
	return append(buffer, ']')
}

// AppendCharge appends an encoded Charge.
func (*Renderer) AppendCharge(buffer, item []byte) ([]byte, error) {
	charge, err := schema.DecodeCharge(item)
	buffer = appendString(appendOrderID(buffer, `{"order_id":`, charge.GetOrderID()), `,"customer_id":`, charge.Customer)
	buffer = appendTimestamp(AppendInteger(buffer, `,"amount":`, charge.Amount), `,"created_at":`, charge.CreatedAt)
	if len(charge.Authorization) > 0 {
		buffer = appendString(buffer, `,"authorization":`, charge.Authorization)
	}
	return append(appendStatus(buffer, &charge.RefundStatus, charge.Amount), '}'), err
}

// AppendAccount appends an encoded Row of a payment group.
func (*Renderer) AppendAccount(buffer, item []byte) ([]byte, error) {
	row, err := schema.DecodeRow(item)
	return append(AppendInteger(appendString(buffer, `{"customer_id":`, row.Name), `,"balance":`, row.Quantity), '}'), err
}

// AppendSKU appends an encoded Row of an inventory group.
func (*Renderer) AppendSKU(buffer, item []byte) ([]byte, error) {
	row, err := schema.DecodeRow(item)
	buffer = AppendInteger(appendCatalogMembers(buffer, &row), `,"stock":`, row.Quantity)
	return append(appendPurchaseLimit(buffer, row.PurchaseLimit), '}'), err
}

// AppendSKUAttributes is AppendSKU without the stock.
func (*Renderer) AppendSKUAttributes(buffer, item []byte) ([]byte, error) {
	row, err := schema.DecodeRow(item)
	return append(appendPurchaseLimit(appendCatalogMembers(buffer, &row), row.PurchaseLimit), '}'), err
}

func appendPurchaseLimit(buffer []byte, limit int64) []byte {
	if limit == schema.NoPurchaseLimit {
		return append(buffer, `,"purchase_limit":null`...)
	}
	return AppendInteger(buffer, `,"purchase_limit":`, limit)
}

// AppendListedAccount is AppendAccount with the counter that audits need.
func (r *Renderer) AppendListedAccount(buffer, item []byte) ([]byte, error) {
	row, _ := schema.DecodeRow(item) // AppendAccount returns the same error.
	buffer, err := r.AppendAccount(buffer, item)
	return append(AppendInteger(buffer[:len(buffer)-1], `,"supplied":`, row.Supplied), '}'), err
}

// AppendListedSKU is AppendSKU with the counters that audits need.
func (r *Renderer) AppendListedSKU(buffer, item []byte) ([]byte, error) {
	row, _ := schema.DecodeRow(item) // AppendSKU returns the same error.
	buffer, err := r.AppendSKU(buffer, item)
	buffer = AppendInteger(buffer[:len(buffer)-1], `,"supplied":`, row.Supplied)
	return append(AppendInteger(buffer, `,"written_off":`, row.WrittenOff), '}'), err
}

// AppendAvailability appends an encoded Availability.
func (*Renderer) AppendAvailability(buffer, item []byte) ([]byte, error) {
	availability, err := schema.DecodeAvailability(item)
	buffer = AppendInteger(appendCatalogMembers(buffer, &availability.Row), `,"min_stock":`, availability.MinStock)
	return append(AppendInteger(buffer, `,"max_stock":`, availability.MaxStock), '}'), err
}

func appendCatalogMembers(buffer []byte, row *schema.Row) []byte {
	buffer = AppendInteger(appendString(buffer, `{"sku":`, row.Name), `,"price":`, row.Price)
	buffer = AppendBool(buffer, `,"on_sale":`, row.OnSale)
	if row.Sale == nil {
		return append(buffer, `,"sale":null`...)
	}
	buffer = appendTimestamp(AppendInteger(buffer, `,"sale":{"price":`, row.Sale.Price), `,"starts_at":`, row.Sale.StartsAt)
	return append(appendPurchaseLimit(appendTimestamp(buffer, `,"ends_at":`, row.Sale.EndsAt), row.Sale.PurchaseLimit), '}')
}
