package api

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The response of a refund that an earlier release stored must stay the same in every replay.
func TestEveryRefundEventAndOnlyNewResponsesHaveRefundID(t *testing.T) {
	f := newFixture(t, nil)
	cart := schema.Cart{Lines: []schema.Line{{SKU: []byte("s"), Quantity: 2, UnitPrice: 50}, {SKU: []byte("t"), Quantity: 1}}, Tax: 3}
	order := newRecord(schema.OK, &schema.Request{Operation: schema.Checkout, Owner: []byte("c"), Cart: cart})
	orderID := order.GetOrderID().String()
	members := `"refund_id":"rf-` + orderID[:4] + `00000007000000000009","amount":103,"lines":[{"sku":"s","quantity":2},{"sku":"t","quantity":1}],`
	for expectedMembers, refunded := range map[string]*schema.RefundedPart{"": nil, members: new(schema.RefundStatus).GetRemainder(&cart)} {
		refund := newRecord(schema.OK, &schema.Request{
			Operation: schema.Refund, Owner: []byte("c"), Key: []byte("k"), Order: order.GetOrderID(), Restock: true, Refunded: refunded,
		})
		refund.Attempt = schema.AttemptID{Term: 7, Sequence: 9}
		f.backend.setResponder(func(_ layout.GroupID, request *schema.Request) schema.Response {
			if request.Operation == schema.Refund {
				return schema.Response{Body: refund.Append(nil)}
			}
			page := schema.Page{Items: [][]byte{schema.AppendEvent(nil, order.Append(nil), refund.Append(nil))}}
			return schema.Response{Body: page.Encode()}
		})
		expected := `{"order_id":"` + orderID + `","customer_id":"c",` + expectedMembers + `"restock":true,"idempotency_key":"k","created_at":"2023-11-14T22:13:20.007Z"}`
		expectEqual(t, "response", expected, f.send("POST /v1/orders/"+orderID+"/refunds", `{"restock":true}`).expectResponse(201).body)
		f.send("GET /v1/events", "").expectResponse(200, `"event_id":"`+orderID+`-refunded"`, `"refund":{`+members+`"restock":true}`)
	}
}
