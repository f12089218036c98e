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

func TestRetiredGroupSendsClientsElsewhere(t *testing.T) {
	f := newFixture(t, func(layout.GroupID, *schema.Request) schema.Response {
		return schema.Response{Code: schema.ClusterRetired}
	})
	for target, body := range map[string]string{
		"GET /v1/customers/ann/orders": "", "GET /v1/orders": "", "GET /v1/events": "", "GET /v1/skus/tent": "",
		"POST /v1/checkouts/batch": `{"checkouts":[{"customer_id":"ann","idempotency_key":"k","lines":[{"sku":"a","quantity":1,"unit_price":1}]}]}`,
	} {
		expectEqual(t, "whether "+target+" closes its connection", true, f.send(target, body).expectResponse(503, "cluster_retired").Close)
		f.send(target, body, "Checkoutdb-Cluster", f.config.ClusterID+";routed").expectResponse(421)
	}
}
