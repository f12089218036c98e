package api

import (
	"testing"
	"time"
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
