package bench

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
)

func TestCheckReplyRejectsWrongRows(t *testing.T) {
	options := NewOptions()
	g, order := &generator{workload: newWorkload(&options)}, &sample{orderID: "order-1", customerID: "alice", total: 100}
	for kind, test := range map[client.ReadKind]struct {
		body string
		// changes has pairs of a part of body and its wrong replacement.
		changes []string
	}{
		client.ReadSKU:          {`{"sku":"tent","price":100,"stock":5}`, []string{"tent", "mat", "100", "101", "5", "-5", "5", "1000000000001"}},
		client.ReadAvailability: {`{"sku":"tent","price":100,"min_stock":5,"max_stock":6}`, []string{"tent", "mat", "100", "101", "5", "-5", "6", "4"}},
		client.ReadAccount:      {`{"customer_id":"alice","balance":5}`, []string{"alice", "bob", "5", "-5", "5", "1000000000000000"}},
		client.ReadOrder:        {`{"customer_id":"alice","total":100,"status":"committed"}`, []string{"alice", "bob", "100", "101", "committed", "refunded", "}", `,"payment":{"authorization":"a"}}`}},
		client.ReadCharge:       {`{"customer_id":"alice","amount":100,"status":"committed"}`, []string{"alice", "bob", "100", "101", "committed", "refunded", "}", `,"refunded_at":"2027-01-01T00:00:00Z"}`}},
		client.ReadOutcome:      {`{"status":"committed","order_id":"order-1"}`, []string{"order-1", "order-2"}},
	} {
		r := &read{Read: client.Read{Kind: kind, Name: "tent"}, generator: g, order: order}
		check := func(statusCode int, body string) error {
			return r.checkReply(&client.Reply{StatusCode: statusCode, Body: []byte(body)})
		}
		if err := check(http.StatusOK, test.body); err != nil {
			t.Errorf("%s was refused: %v", test.body, err)
		}
		if err := check(http.StatusNotFound, `{"code":"not_found"}`); !errors.Is(err, errWrongAnswer) {
			t.Errorf("a missing row of kind %d returned %v, expected a wrong answer", kind, err)
		}
		for i := 0; i < len(test.changes); i += 2 {
			body := strings.Replace(test.body, test.changes[i], test.changes[i+1], 1)
			if err := check(http.StatusOK, body); !errors.Is(err, errWrongAnswer) {
				t.Errorf("%s returned %v, expected a wrong answer", body, err)
			}
		}
	}
}
