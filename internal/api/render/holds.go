package render

import "heathmoor.example/checkoutdb/internal/model/schema"

// AppendHold appends an encoded HoldView.
func (*Renderer) AppendHold(buffer, item []byte) ([]byte, error) {
	hold, err := schema.DecodeHoldView(item)
	return appendHold(buffer, &hold), err
}

// AppendHoldRecord appends the hold as of the record of its creation or of any release.
func (r *Renderer) AppendHoldRecord(buffer []byte, record *schema.Record) ([]byte, error) {
	err := r.request.Decode(record.Request)
	hold := schema.NewHoldView(record, &r.request)
	return appendHold(buffer, &hold), err
}

func appendHoldID(buffer []byte, prefix string, id schema.HoldID) []byte {
	buffer, _ = id.AppendText(append(append(buffer, prefix...), '"')) // AppendText never fails.
	return append(buffer, '"')
}

func appendHold(buffer []byte, hold *schema.HoldView) []byte {
	buffer = appendLines(appendString(appendHoldID(buffer, `{"hold_id":`, hold.ID), `,"customer_id":`, hold.Customer), hold.Lines)
	buffer = appendTimestamp(appendTimestamp(buffer, `,"created_at":`, hold.CreatedAt), `,"expires_at":`, hold.ExpiresAt)
	if buffer = appendText(buffer, `,"status":`, hold.Status.String()); hold.Status == schema.HoldUsed {
		buffer = appendOrderID(buffer, `,"order_id":`, hold.GetOrderID())
	}
	return append(buffer, '}')
}
