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
