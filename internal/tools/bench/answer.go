package bench

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/base/jsonscan"
)

// answer is a checked final response. orderID aliases the reply's body.
type answer struct {
	orderID []byte
	// decline is empty for a commit.
	decline client.Code
	// soldOutSKU and soldOutQuantity are the cause of an OutOfStock decline.
	soldOutSKU      int
	soldOutQuantity int64
}

// hashReply identifies a status and body, which every duplicate and replay must repeat.
func hashReply(reply *client.Reply) uint64 {
	return xxh3.Hash(bytes.TrimSpace(reply.Body)) + uint64(reply.StatusCode)
}

// checkAnswer returns an error if reply is not a possible answer to the checkout.
func (w *workload) checkAnswer(c *cart, request *client.CheckoutRequest, reply *client.Reply) (a answer, err error) {
	isFunded, isValid := c.accountIndex < w.options.Accounts, false
	switch reply.StatusCode {
	case http.StatusCreated:
		a.orderID = matchOrder(reply.Body, request, c.total)
		isValid = isFunded && len(a.orderID) > 0
	case http.StatusPaymentRequired:
		code, _ := scanProblem(reply.Body)
		a.decline, isValid = client.InsufficientFunds, !isFunded && string(code) == string(client.InsufficientFunds)
	case http.StatusConflict:
		code, sku := scanProblem(reply.Body)
		for line, skuIndex := range c.skuIndexes {
			if skuIndex < w.options.SelloutSKUs && request.Lines[line].SKU == string(sku) {
				a.soldOutSKU = skuIndex
				a.soldOutQuantity++
			}
		}
		a.decline, isValid = client.OutOfStock, a.soldOutQuantity > 0 && string(code) == string(client.OutOfStock)
		if w.options.Holds > 0 && (string(code) == string(client.LimitExceeded) || string(code) == string(client.HoldNotActive)) {
			a.decline, isValid = client.Code(code), true // A hot account has 100 holds, or a checkout was delayed beyond its hold.
		}
	}
	if !isValid {
		return a, fmt.Errorf("impossible answer %d %.400q", reply.StatusCode, reply.Body)
	}
	return a, nil
}

func scanProblem(body []byte) (code, sku []byte) {
	for problem := jsonscan.New(body); problem.Next(); {
		switch string(problem.Name) {
		case "code":
			code = problem.GetText()
		case "sku":
			sku = problem.GetText()
		}
	}
	return code, sku
}

// matchOrder returns the order ID if body is the committed order for request.
func matchOrder(body []byte, request *client.CheckoutRequest, total int64) (orderID []byte) {
	if orderID := matchUsualOrder(body, request, total); orderID != nil {
		return orderID
	}
	var order client.Order
	isMatch := json.Unmarshal(body, &order) == nil && order.Status == client.StatusCommitted && order.Total == total &&
		order.CustomerID == request.CustomerID && order.IdempotencyKey == request.IdempotencyKey &&
		order.Payment == request.Payment && order.HoldID == request.HoldID && slices.Equal(order.Lines, request.Lines)
	if !isMatch {
		return nil
	}
	return []byte(order.OrderID)
}

// matchUsualOrder is matchOrder for the exact layout that a node renders, at a twentieth of the cost.
// Generated names need no JSON escapes.
func matchUsualOrder(body []byte, request *client.CheckoutRequest, total int64) (orderID []byte) {
	m := matcher{rest: body}
	orderID = m.readText(`{"order_id":"`)
	m.skipText(`","customer_id":"`, request.CustomerID)
	m.skipText(`","idempotency_key":"`, request.IdempotencyKey)
	m.skipLines(request.Lines)
	m.skipInteger(`}],"tax":0,"shipping":0,"discount":0,"metadata":{},"total":`, total)
	if request.Payment.Authorization != "" {
		m.skipText(`,"payment":{"authorization":"`, request.Payment.Authorization)
		m.skipInteger(`","amount":`, request.Payment.Amount)
		m.skipPrefix(`}`)
	}
	if request.HoldID != "" {
		m.skipText(`,"hold_id":"`, request.HoldID)
		m.skipPrefix(`"`)
	}
	m.readText(`,"created_at":"`)
	if string(m.rest) != `","status":"committed"}` {
		return nil
	}
	return orderID
}

// matcher consumes expected bytes. A mismatch empties rest.
type matcher struct{ rest []byte }

func (m *matcher) skipPrefix(prefix string) {
	if len(m.rest) >= len(prefix) && string(m.rest[:len(prefix)]) == prefix {
		m.rest = m.rest[len(prefix):]
	} else {
		m.rest = nil
	}
}

func (m *matcher) skipText(prefix, text string) {
	m.skipPrefix(prefix)
	m.skipPrefix(text)
}

func (m *matcher) skipInteger(prefix string, value int64) {
	var digits [20]byte
	m.skipText(prefix, string(strconv.AppendInt(digits[:0], value, 10)))
}

// skipLines leaves the last line's closing brace.
func (m *matcher) skipLines(lines []client.Line) {
	prefix := `","lines":[{"sku":"`
	for _, line := range lines {
		m.skipText(prefix, line.SKU)
		m.skipInteger(`","quantity":`, line.Quantity)
		m.skipInteger(`,"unit_price":`, line.UnitPrice)
		prefix = `},{"sku":"`
	}
}

// readText returns the bytes between prefix and the next quote.
func (m *matcher) readText(prefix string) (text []byte) {
	m.skipPrefix(prefix)
	length := max(0, bytes.IndexByte(m.rest, '"'))
	text, m.rest = m.rest[:length], m.rest[length:]
	return text
}
