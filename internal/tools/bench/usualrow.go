package bench

import (
	"bytes"
	"time"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/client"
)

// isUsualRow reports whether body is a right answer in the exact layout that a node renders, at a tenth of the cost of
// decoding it. Any other body may be right too.
func (r *read) isUsualRow(body []byte) bool {
	m, s := matcher{rest: body}, r.order
	switch {
	case r.Kind == client.ReadSKU:
		r.skipCatalogMembers(&m)
		stock := m.readCount(`,"stock":`)
		return string(m.rest) == `,"purchase_limit":null}` && r.isPossibleStock(stock, stock)
	case r.Kind == client.ReadAvailability:
		r.skipCatalogMembers(&m)
		minStock, maxStock := m.readCount(`,"min_stock":`), m.readCount(`,"max_stock":`)
		return string(m.rest) == `}` && r.isPossibleStock(minStock, maxStock)
	case s == nil:
		return false
	case r.Kind == client.ReadAccount:
		m.skipText(`{"customer_id":"`, s.customerID)
		balance := m.readCount(`","balance":`)
		return string(m.rest) == `}` && s.isPossibleBalance(balance)
	case r.Kind == client.ReadOutcome:
		m.skipText(`{"status":"committed","order_id":"`, s.orderID)
		return string(m.rest) == `"}`
	case r.Kind == client.ReadOrder: // It must repeat the checked answer to its checkout.
		members, isCommitted := bytes.CutSuffix(body, []byte(committedSuffix))
		return isCommitted && s.orderHash != 0 && xxh3.Hash(bytes.TrimSuffix(members, []byte(unrefundedMember))) == s.orderHash
	}
	m.skipText(`{"order_id":"`, s.orderID)
	m.skipText(`","customer_id":"`, s.customerID)
	m.skipInteger(`","amount":`, s.total)
	m.skipTimestamp(createdAtPrefix)
	if s.authorization != "" {
		m.skipText(`,"authorization":"`, s.authorization)
		m.skipPrefix(`"`)
	}
	return string(bytes.TrimPrefix(m.rest, []byte(unrefundedMember))) == committedSuffix
}

// hashUsualOrder returns the sample.orderHash of a checked answer to a checkout.
func hashUsualOrder(body []byte, request *client.CheckoutRequest, total int64) uint64 {
	m := matcher{rest: body[max(0, len(body)-len(createdAtPrefix+exampleTimestamp+`"`+committedSuffix)):]}
	if m.skipTimestamp(createdAtPrefix); string(m.rest) != committedSuffix || matchUsualOrder(body, request, total) == nil {
		return 0
	}
	return xxh3.Hash(body[:len(body)-len(committedSuffix)])
}

const (
	createdAtPrefix, exampleTimestamp = `,"created_at":"`, "2006-01-02T15:04:05.000Z"
	committedSuffix                   = `,"status":"committed"}`
	// Earlier releases render neither of these.
	unrefundedMember, noSaleMember = `,"refunded_amount":0`, `,"sale":null`
)

func (r *read) skipCatalogMembers(m *matcher) {
	m.skipText(`{"sku":"`, r.Name)
	m.skipInteger(`","price":`, getPrice(r.skuIndex))
	m.skipPrefix(`,"on_sale":true`)
	m.rest = bytes.TrimPrefix(m.rest, []byte(noSaleMember))
}

// readCount returns the non-negative integer after prefix.
func (m *matcher) readCount(prefix string) (count int64) {
	const maxDigitCount = 18
	m.skipPrefix(prefix)
	length := 0
	for ; length < min(len(m.rest), maxDigitCount) && m.rest[length]-'0' <= 9; length++ {
		count = 10*count + int64(m.rest[length]-'0')
	}
	if length == 0 || length > 1 && m.rest[0] == '0' {
		m.rest = nil
	} else {
		m.rest = m.rest[length:]
	}
	return count
}

// skipTimestamp also skips the closing quote. At this length and with this separator, time.Parse is as strict as RFC 3339.
func (m *matcher) skipTimestamp(prefix string) {
	text := m.readText(prefix)
	m.skipPrefix(`"`)
	if len(text) != len(exampleTimestamp) || text[len(text)-len(".000Z")] != '.' || new(time.Time).UnmarshalText(text) != nil {
		m.rest = nil
	}
}

// isUsualNotFound is isUsualRow for the account of a guest.
func isUsualNotFound(body []byte, customerID string) bool {
	m := matcher{rest: body}
	m.skipText(`{"title":"Not Found","status":404,"code":"not_found","detail":"nothing exists at \"/v1/customers/`, customerID)
	return string(m.rest) == `/account\""}`
}
