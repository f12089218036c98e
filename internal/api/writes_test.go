package api

import (
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	checkoutTarget = "POST /v1/customers/c/checkouts"
	testLines      = `"lines":[{"sku":"s","quantity":2,"unit_price":50}]`
	testCart       = "{" + testLines + "}"
)

func formatBatch(customers ...string) string {
	items := make([]string, len(customers))
	for i, customer := range customers {
		items[i] = fmt.Sprintf(`{"customer_id":%q,"idempotency_key":"k",%s}`, customer, testLines)
	}
	return `{"checkouts":[` + strings.Join(items, ",") + `]}`
}

func formatOrderID(customer string) string {
	return newRecord(schema.OK, &schema.Request{Owner: []byte(customer)}).GetOrderID().String()
}

// TestStoredResponsesAreStable pins the bytes of the responses that must be equal in every later replay.
func TestStoredResponsesAreStable(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	const suffix = `"idempotency_key":"k","created_at":"2023-11-14T22:13:20.007Z"}`
	for _, test := range [][3]string{
		{"POST /v1/customers/a%2F..%2Fb+%22/checkouts", `{"metadata":{"z":"<é>\n","a":""},"tax":3,"discount":1,` + testLines + `}`,
			`{"order_id":"` + formatOrderID(`a/../b+"`) + `","customer_id":"a/../b+\"","idempotency_key":"k",` + testLines +
				`,"tax":3,"shipping":0,"discount":1,"metadata":{"a":"","z":"<é>\n"},"total":102,"created_at":"2023-11-14T22:13:20.007Z","status":"committed"}`},
		{"POST /v1/customers/c/deposits", `{"amount":5}`, `{"customer_id":"c","amount":5,` + suffix},
		{"POST /v1/skus/s/adjustments", `{"delta":-5}`, `{"sku":"s","delta":-5,` + suffix},
		{"POST /v1/orders/" + formatOrderID("c") + "/refunds", `{"restock":true}`, `{"order_id":"` + formatOrderID("c") + `","customer_id":"","restock":true,` + suffix},
	} {
		expectEqual(t, test[0], test[2], f.send(test[0], test[1], "Idempotency-Key", `"k"`).expectResponse(201).body)
	}
	f.backend.setResponder(func(_ layout.GroupID, request *schema.Request) schema.Response {
		record := newRecord(schema.OutOfStock, request)
		record.SKU = []byte("s")
		return schema.Response{IsReplayed: true, Body: record.Append(nil)}
	})
	decline := f.send(checkoutTarget, testCart).expectResponse(409)
	expectEqual(t, "decline", `{"title":"Conflict","status":409,"code":"out_of_stock","detail":"the SKU's stock is less than the quantity","sku":"s"}`, decline.body)
	expectEqual(t, "Idempotent-Replayed", "true", decline.Header.Get("Idempotent-Replayed"))
}

func TestInvalidRequestsReachNoGroup(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	f.send(checkoutTarget, testCart, "Idempotency-Key", `""`).expectResponse(400, "Idempotency-Key must have 1 to 255")
	f.send(checkoutTarget, testCart, "Idempotency-Key", "clé").expectResponse(400, "printable ASCII")
	for _, test := range [][3]string{
		{"POST /v1/customers/%2E%2E/checkouts", testCart, "customer_id in the path must not be"},
		{"POST /v1/customers//checkouts", testCart, "customer_id in the path must have 1 to 128 bytes"},
		{"GET /v1/customers/c/checkouts/%00", "", "key in the path"},
		{"POST /v1/customers/c/withdrawals", `{"amount":0}`, "amount must be an integer from 1"},
		{"POST /v1/skus/s/adjustments", `{"delta":0}`, "delta must not be 0"},
		{"POST /v1/orders/" + formatOrderID("c") + "/refunds", `{}`, "restock"},
		{"PATCH /v1/skus/s", `{"purchase_limit":-1}`, "purchase_limit must be an integer from 0"},
		{"POST /v1/skus", `{"skus":[{"sku":"a","price":1,"stock":1},{"sku":"b","price":1}]}`, "skus[1] lacks"},
		{"POST /v1/checkouts/batch", formatBatch("a") + "x", "not valid JSON"},
		{"POST /v1/customers/c/checkouts/key/cancel", `{"lines":[]}`, "takes no fields"},
		{"POST /v1/holds/" + formatHoldID("c") + "/release", `{"lines":[{"sku":"a","quantity":1}]}`, "takes no fields"},
		{"GET /v1/skus?limit=10001", "", "limit must be an integer from 1 to 10000"},
	} {
		f.send(test[0], test[1]).expectResponse(400, `"code":"invalid_request"`, test[2])
	}
	f.send("GET /v1/orders/no-such-order", "").expectResponse(404, "no-such-order")
	expectEqual(t, "calls", 0, f.backend.callCount.Load())
}

func TestKeyOfAnotherOperation(t *testing.T) {
	f := newFixture(t, func(group layout.GroupID, request *schema.Request) schema.Response {
		return respondWithCommit(group, &schema.Request{Operation: schema.Deposit, Owner: request.Owner, Key: request.Key, Amount: 5})
	})
	f.send("GET /v1/customers/c/checkouts/k", "").expectResponse(404)
	f.send("POST /v1/customers/c/checkouts/k/cancel", "").expectResponse(422, "idempotency_key_reused")
	f.send("GET /v1/customers/c/keys/k", "").expectResponse(200, `{"operation":"deposit","status_code":201,"body":{"customer_id":"c","amount":5,`)
}

func TestBatchResultsAreInRequestOrder(t *testing.T) {
	f := newFixture(t, nil)
	f.backend.setResponder(func(group layout.GroupID, request *schema.Request) schema.Response {
		expectEqual(t, "group", f.config.Layout.FindGroup(layout.Order, layout.HashSlot(request.Owner)), group)
		response := respondWithCommit(group, request)
		response.IsReplayed = string(request.Owner) == "replayed"
		response.Code = map[string]schema.Code{"reused": schema.KeyReused, "lost": schema.NotLeader}[string(request.Owner)]
		return response
	})
	var batch struct {
		Results []struct {
			StatusCode int            `json:"status_code"`
			IsReplayed bool           `json:"replayed"`
			Body       map[string]any `json:"body"`
		} `json:"results"`
	}
	f.send("POST /v1/checkouts/batch", formatBatch("a", "..", "reused", "replayed", "lost")).expectResponse(200).decodeBody(&batch)
	actual := ""
	for _, result := range batch.Results {
		actual += fmt.Sprintln(result.StatusCode, result.IsReplayed, result.Body["customer_id"], result.Body["code"])
	}
	expectEqual(t, "results", "201 false a <nil>\n400 false <nil> invalid_request\n422 false <nil> idempotency_key_reused\n"+
		"201 true replayed <nil>\n503 false <nil> unavailable\n", actual)
	f.send("GET /metrics", "").expectResponse(200, `checkoutdb_checkouts_total{outcome="ok"} 1`, "checkoutdb_checkout_replays_total 1",
		`checkoutdb_checkout_duration_seconds_bucket{le="+Inf"} 4`, "checkoutdb_checkout_arrivals_total 5", `checkoutdb_http_requests_total{operation="checkout_batch",outcome="ok"} 1`,
		`checkoutdb_group_term{group="order-0",kind="order"} 4`, "backend_metric 1")
}

func TestBulkRowsAreDeduplicatedAndPartitioned(t *testing.T) {
	f := newFixture(t, nil)
	f.backend.setResponder(func(group layout.GroupID, request *schema.Request) schema.Response {
		placement := f.config.Layout
		expectEqual(t, "call is within the row limit", true, len(request.Rows) <= maxRowsPerCall)
		for _, row := range request.Rows {
			slot := layout.HashSlot(row.Name)
			expectEqual(t, "order group", placement.FindGroup(layout.Order, slot), group)
			expectEqual(t, "payment group", placement.FindGroup(layout.Payment, layout.HashSlot(request.Rows[0].Name)), placement.FindGroup(layout.Payment, slot))
			expectEqual(t, "balance is the first occurrence's", true, row.Quantity < 9000)
		}
		return schema.Response{Body: codec.AppendUint(nil, uint64(len(request.Rows)))}
	})
	rows := make([]string, 10_000)
	for i := range rows {
		rows[i] = fmt.Sprintf(`{"customer_id":"c%d","balance":%d}`, i%9000, i)
	}
	body := `{"accounts":[` + strings.Join(rows, ",") + `]}`
	f.send("POST /v1/accounts", body).expectResponse(200, `{"created":9000,"existing":1000}`)

	f.backend.setResponder(func(group layout.GroupID, _ *schema.Request) schema.Response {
		if group == f.config.Layout.FindGroup(layout.Order, 0) {
			return schema.Response{Body: []byte{1}}
		}
		return schema.Response{Code: schema.Overloaded}
	})
	f.send("POST /v1/accounts", body).expectResponse(503, "only some rows")
	f.send("POST /v1/skus", `{"skus":[{"sku":"s","price":1,"stock":1}]}`).expectResponse(429)
}

func formatHoldID(customer string) string {
	return schema.HoldID(schema.NewOrderID([]byte(customer), schema.AttemptID{Term: 1, Sequence: schema.MinSequence})).String()
}
