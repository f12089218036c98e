package api

import (
	"maps"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A failed reload is retried every second, and rates need two consecutive reports.
func TestOverviewKeepsItsRatesAcrossReloads(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		requireNoError(t, f.server.Reload(f.config))
		if f.server.settings.Load().collector.GetOverview().HasRates {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal("the overview has no rates")
		}
	}
}

func TestReportCountsHolds(t *testing.T) {
	f := newFixture(t, nil)
	for _, code := range []schema.Code{schema.OK, schema.OutOfStock, schema.OutOfStock} {
		f.backend.setResponder(func(_ layout.GroupID, request *schema.Request) schema.Response {
			return schema.Response{Body: newRecord(code, request).Append(nil)}
		})
		f.send("POST /v1/customers/c/holds", `{"ttl_seconds":60,`+testLines+"}", "Idempotency-Key", "k")
	}
	waitUntil(t, "the report has 3 arrivals, 1 hold, 2 declines and no order", func() bool {
		report := f.server.getReport()
		return report.Arrivals == 3 && report.Holds == 1 && maps.Equal(report.Outcomes, map[string]uint64{"out_of_stock": 2})
	})
}
