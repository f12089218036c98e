package decode

import (
	"reflect"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestRefundBodies(t *testing.T) {
	const line, largest = `{"sku":"a","quantity":2}`, `{"sku":"a","quantity":9007199254740991}`
	for body, expected := range map[string]*schema.RefundedPart{
		`{"restock":true}`:                                   nil,
		`{"restock":true,"amount":5,"lines":[]}`:             {IsRequested: true, Amount: 5},
		`{"lines":[` + line + `],"amount":0,"restock":true}`: {IsRequested: true, Lines: []schema.Line{{SKU: []byte("a"), Quantity: 2}}},
	} {
		request := schema.Request{Refunded: new(schema.RefundedPart)}
		if err := new(Decoder).DecodeRefund([]byte(body), &request); err != nil || !request.Restock || !reflect.DeepEqual(request.Refunded, expected) {
			t.Errorf("%s: got %+v and error %v, expected %+v", body, request.Refunded, err, expected)
		}
	}
	for members, expected := range map[string]string{
		`"amount":0`: "amount 0", `"amount":0,"lines":[]`: "amount 0", `"amount":-1`: "amount", `"lines":[` + line + `]`: "no amount",
		`"amount":1,"lines":[{"sku":"a","quantity":0}]`: "quantity", `"amount":1,"lines":[{"sku":"a"}]`: "quantity",
		`"amount":1,"lines":[` + line + "," + largest + `]`:                 "summed quantity",
		`"amount":1,"lines":[` + strings.Repeat(line+",", 100) + line + `]`: "100",
	} {
		err := new(Decoder).DecodeRefund([]byte(`{"restock":true,`+members+`}`), new(schema.Request))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60s: got the error %v, expected one with %q", members, err, expected)
		}
	}
}
