package api

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestStoppedWritesAreMarkedForProxies(t *testing.T) {
	f := newFixture(t, func(layout.GroupID, *schema.Request) schema.Response {
		return schema.Response{Code: schema.WritesStopped}
	})
	r := f.send("POST /v1/checkouts/batch", `{"checkouts":[{"customer_id":"ann","idempotency_key":"k","lines":[{"sku":"a","quantity":1,"unit_price":1}]}]}`)
	expectEqual(t, "the header", "true", r.expectResponse(200, "writes_stopped").Header.Get("Checkoutdb-Writes-Stopped"))
}

func TestStoppedWriteAvoids503ForResendingProxy(t *testing.T) {
	f := newFixture(t, nil)
	for code, expected := range map[schema.Code]int{schema.WritesStopped: 423, schema.Unavailable: 503} {
		f.backend.setResponder(func(layout.GroupID, *schema.Request) schema.Response { return schema.Response{Code: code} })
		const target, body = "POST /v1/customers/ann/deposits", `{"amount":1}`
		f.send(target, body, "Idempotency-Key", "k").expectResponse(503)
		r := f.send(target, body, "Idempotency-Key", "k", "Checkoutdb-Resends-503", "true").expectResponse(expected, `"status":503`)
		expectEqual(t, "Retry-After", "1", r.Header.Get("Retry-After"))
	}
}

func TestRoutedListOfStoppedGroupIsMisdirected(t *testing.T) {
	f := newFixture(t, func(layout.GroupID, *schema.Request) schema.Response {
		return schema.Response{IsReadOnly: true, Body: new(schema.PageBuilder).Finish(nil, false)}
	})
	for _, path := range []string{"/v1/customers/ann/orders", "/v1/orders", "/v1/events"} {
		f.send("GET "+path, "").expectResponse(200)
		f.send("GET "+path, "", "Checkoutdb-Cluster", f.config.ClusterID+";routed").expectResponse(421)
	}
}
