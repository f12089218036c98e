package e2e

import (
	"bytes"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/history"
)

// forgery replaces bodyPattern in the responses to the requests whose method and target match requestPattern.
type forgery struct{ requestPattern, bodyPattern, replacement, expectedKind string }

// startProxy returns the URL of a proxy for endpoint, at which the cursor "start" returns the first page again.
func (f forgery) startProxy(t *testing.T, endpoint *url.URL) string {
	server := httptest.NewServer(&httputil.ReverseProxy{
		ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(endpoint)
			r.Out.Header.Set("Original-Request", r.In.Method+" "+r.In.RequestURI)
			r.Out.URL.RawQuery = strings.Replace(r.Out.URL.RawQuery, "&cursor=start", "", 1)
		},
		ModifyResponse: func(response *http.Response) error {
			if response.StatusCode >= 300 || !regexp.MustCompile(f.requestPattern).MatchString(response.Request.Header.Get("Original-Request")) {
				return nil
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			response.Body = io.NopCloser(bytes.NewReader(regexp.MustCompile(f.bodyPattern).ReplaceAll(body, []byte(f.replacement))))
			response.Header.Del("Content-Length")
			return err
		},
	})
	t.Cleanup(server.Close)
	return server.URL
}

func TestCheckRejectsForgedResponses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	config, ctx := getAdminConfig(c), t.Context()
	endpoint, err := url.Parse(config.Endpoints[0])
	c.RequireNoError(err)
	for name, f := range map[string]forgery{
		"no forgery":                  {`^$`, "", "", ""},
		"empty first pages":           {`/(orders|charges)\?limit=\d+$`, `.+`, `{"data":[],"next_cursor":"start"}`, ""},
		"lines of a list":             {`/orders\?`, `"quantity":1`, `"quantity":9`, history.WrongRow},
		"lines of an event":           {`/events`, `"unit_price":10`, `"unit_price":1`, history.WrongRow},
		"key of an order":             {`/orders\?`, `"first"`, `"other"`, history.WrongRow},
		"price":                       {`GET /v1/skus/`, `"price":10`, `"price":11`, history.WrongRow},
		"sale state":                  {`GET /v1/skus/`, `true`, `false`, history.WrongRow},
		"amount of a deposit":         {`/deposits`, `"amount":5`, `"amount":7`, history.WrongRow},
		"SKU of an outcome":           {`GET .*/checkouts/`, `tent`, `stove`, history.ChangedOutcome},
		"order_id of an event":        {`/events`, `"order_id":"[^"]*","order":`, `"order_id":"other","order":`, history.UnexpectedResponse},
		"metadata":                    {`/orders\?`, `"metadata":\{\}`, `"metadata":{"cart":"other"}`, history.WrongRow},
		"total of a charge":           {`/charges`, `"amount"`, `"total"`, history.WrongRow},
		"negative supplied":           {`GET /v1/skus/`, `"stock"`, `"supplied":-5,"stock"`, history.NegativeQuantity},
		"one event_id":                {`/events`, `"event_id":"[^"]*"`, `"event_id":"same"`, history.WrongEventFeed},
		"refund_id of an event":       {`/events`, `"refund_id":"[^"]*"`, `"refund_id":"other"`, history.WrongEventFeed},
		"refund of an event":          {`/events`, `"restock":true`, `"restock":false`, history.WrongEventFeed},
		"amount of a refund":          {`/refunds`, `"amount":10`, `"amount":9`, history.WrongRow},
		"no refund_id":                {`/refunds`, `"refund_id":"[^"]*",`, ``, history.WrongRow},
		"refunded_amount of a charge": {`/charges`, `"refunded_amount":3`, `"refunded_amount":4`, history.NotLinearizable},
		"refunded_amount of an event": {`/events`, `"refunded_amount":3`, `"refunded_amount":4`, history.WrongEventFeed},
		"lost partial refund":         {`/orders\?`, `"refunded_amount":3`, `"refunded_amount":0`, history.MissingEffect},
		"amount of a partial refund":  {`/refunds`, `"amount":3`, `"amount":2`, history.WrongRow},
		"repeated feed":               {`/events\?limit=\d+$`, `"next_cursor":"[^"]*"`, `"next_cursor":"start"`, history.WrongEventFeed},
		"repeated list":               {`/charges\?limit=\d+$`, `"next_cursor":null`, `"next_cursor":"start"`, history.WrongRow},
		"list without its end":        {`/charges\?`, `.+`, `{"data":[],"next_cursor":"start"}`, history.UnexpectedResponse},
	} {
		config.Endpoints = []string{f.startProxy(t, endpoint)}
		recorder, err := history.NewRecorder(config)
		c.RequireNoError(err)
		t.Cleanup(recorder.Close)
		customer, sku := recorder.AddPrefix("ann"), recorder.AddPrefix("tent")
		c.RequireNoError(recorder.CreateRows(ctx, []client.NewAccount{{CustomerID: customer, Balance: 100}}, []client.NewSKU{{SKU: sku, Price: 10, Stock: 2}}))
		var orderIDs []string
		for _, key := range []string{"first", "second", "declined"} {
			call := recorder.SendUntilAnswered(ctx, history.Request{Operation: history.Checkout, Owner: customer, Key: key, Lines: []client.Line{{SKU: sku, Quantity: 1, UnitPrice: 10}}})
			orderIDs = append(orderIDs, call.Response.OrderID)
			recorder.SendUntilAnswered(ctx, history.Request{Operation: history.GetOutcome, Owner: customer, Key: key})
		}
		recorder.SendUntilAnswered(ctx, history.Request{Operation: history.Deposit, Owner: customer, Key: "deposit", Amount: 5})
		recorder.SendUntilAnswered(ctx, history.Request{Operation: history.Refund, Owner: customer, Key: "refund", OrderID: orderIDs[0], Restock: true})
		recorder.SendUntilAnswered(ctx, history.Request{Operation: history.Refund, Owner: customer, Key: "part", OrderID: orderIDs[1], IsPartial: true, Amount: 3})
		recorded, err := recorder.Resolve(ctx)
		c.RequireNoError(err)
		if report := history.Check(recorded); report.IsClean() != (f.expectedKind == "") || !report.IsClean() && report.Violations[0].Kind != f.expectedKind {
			t.Errorf("%s: expected the violation %q, got %+v", name, f.expectedKind, report.Violations)
		}
	}
}
