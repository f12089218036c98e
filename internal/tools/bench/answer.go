package bench

import (
	"bytes"
	"fmt"
	"net/http"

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

// matchOrder returns the order ID if body is the committed order for request. Generated names need no JSON escapes.
func matchOrder(body []byte, request *client.CheckoutRequest, total int64) (orderID []byte) {
	expectedMatches := 5
	if request.Payment.Authorization != "" {
		expectedMatches++
	}
	order, matchCount := jsonscan.New(body), 0
	for order.Next() {
		isMatch := false
		switch string(order.Name) {
		case "order_id":
			orderID = order.GetText()
		case "customer_id":
			isMatch = string(order.GetText()) == request.CustomerID
		case "idempotency_key":
			isMatch = string(order.GetText()) == request.IdempotencyKey
		case "status":
			isMatch = string(order.GetText()) == string(client.StatusCommitted)
		case "total":
			isMatch = order.GetCount() == total
		case "lines":
			isMatch = matchLines(order.Value, request.Lines)
		case "payment":
			if !matchPayment(order.Value, request.Payment) {
				return nil
			}
			isMatch = true
		}
		if isMatch {
			matchCount++
		}
	}
	if matchCount != expectedMatches || !order.IsComplete() {
		return nil
	}
	return orderID
}

func matchPayment(object []byte, expected client.Payment) bool {
	var authorization []byte
	var amount int64
	for payment := jsonscan.New(object); payment.Next(); {
		switch string(payment.Name) {
		case "authorization":
			authorization = payment.GetText()
		case "amount":
			amount = payment.GetCount()
		}
	}
	return string(authorization) == expected.Authorization && amount == expected.Amount
}

func matchLines(array []byte, expected []client.Line) bool {
	lines, index := jsonscan.New(array), 0
	for ; lines.NextName(); index++ {
		var sku []byte
		var quantity, unitPrice int64
		line := lines.Enter()
		for line.Next() {
			switch string(line.Name) {
			case "sku":
				sku = line.GetText()
			case "quantity":
				quantity = line.GetCount()
			case "unit_price":
				unitPrice = line.GetCount()
			}
		}
		if index >= len(expected) || string(sku) != expected[index].SKU ||
			quantity != expected[index].Quantity || unitPrice != expected[index].UnitPrice {
			return false
		}
		lines.Leave(&line)
	}
	return index == len(expected) && lines.IsComplete()
}
