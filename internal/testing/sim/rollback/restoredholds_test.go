package rollback

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// createPastHold returns the record of a hold of one unit, as if it were age old.
func createPastHold(s *sim.Scenario, key string, ttl, age time.Duration) (schema.Record, schema.HoldView) {
	request := s.NewHold(key, 1, int64(ttl/time.Second))
	record := s.AwaitOutcome(s.Send(request), schema.OK)
	record.CreatedAt -= age.Milliseconds()
	return record, schema.NewHoldView(&record, &request.Request)
}

func patchSKU(s *sim.Scenario, patch schema.Patch) {
	s.Execute(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: patch}))
}

func TestRestoredRecordFromWrongClockNeitherOpensSaleNorExpiresHold(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		holdRecord, hold := createPastHold(s, "hold", time.Hour, 0)
		order := s.AwaitOutcome(s.Send(s.NewCheckout("order", 1)), schema.OK)
		order.CreatedAt += (14 * time.Hour).Milliseconds()
		startNewCluster(s)
		s.ClearFaultsAndWaitForRecovery()
		restoreOrderAndHolds(s, order, 1, []schema.Record{holdRecord})
		s.AdjustStock(sim.SKUName, "restock", 1)
		interval := schema.Interval{StartsAt: hold.ExpiresAt, EndsAt: schema.MaxTime}
		patchSKU(s, schema.Patch{HasSale: true, Sale: &schema.Sale{Interval: interval, Price: sim.UnitPrice, PurchaseLimit: schema.NoPurchaseLimit}})
		s.RunFor(2 * time.Second)
		s.RequireHoldStatus(hold, schema.HoldActive)
		s.AwaitOutcome(s.Send(s.NewCardCheckout("early", sim.AvailableLine)), schema.NotOnSale)

		refund := s.NewKeyed(schema.Refund, "refund")
		refund.Order = order.GetOrderID()
		sim.RequireEqual("the time of the refund", s.AwaitOutcome(s.Send(refund), schema.OK).CreatedAt, order.CreatedAt)
		s.RunFor(2 * time.Second)
		s.RequireHoldStatus(hold, schema.HoldActive)
	})
}

func TestExpiryAfterRestoreSkipsEndedHolds(t *testing.T) {
	const endedCount = 40
	// The active hold is overdue, or expires after the new one.
	for _, activeAge := range []time.Duration{2 * time.Hour, 0} {
		sim.RunScript(t, func(s *sim.Scenario) {
			var records []schema.Record
			for i := range endedCount {
				record, hold := createPastHold(s, fmt.Sprint("ended-", i), time.Hour, 0)
				release := s.AwaitOutcome(s.Send(s.NewRelease(hold)), schema.OK)
				record.CreatedAt -= (48 * time.Hour).Milliseconds()
				hold.CreatedAt, hold.ExpiresAt = record.CreatedAt, record.GetHoldExpiry()
				release.CreatedAt, release.Request = record.CreatedAt, s.NewRelease(hold).Append(nil)
				records = append(records, record, release)
			}
			s.Random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
			activeRecord, active := createPastHold(s, "active", time.Hour, activeAge)
			order := s.AwaitOutcome(s.Send(s.NewCheckout("order", 1)), schema.OK)
			startNewCluster(s)
			s.ClearFaultsAndWaitForRecovery()
			restoreOrderAndHolds(s, order, 1, append(records, activeRecord))
			s.AdjustStock(sim.SKUName, "restock", 1)
			patchSKU(s, schema.Patch{HasOnSale: true, OnSale: true, HasPrice: true, Price: sim.UnitPrice})
			s.SetPurchaseLimit(schema.NoPurchaseLimit)
			added, leader := s.AwaitHold(s.NewHold("added", 1, 2)), s.GetLeader(sim.OrderGroup)
			s.RunFor(time.Second)
			scannedCount := leader.Process.Stores[sim.OrderGroup].ScannedRowCounts[state.Holds]
			sim.RequireEqual(fmt.Sprintf("whether %d scanned rows include the ended holds", scannedCount), scannedCount >= endedCount, false)
			s.RequireHoldStatus(active, map[bool]schema.HoldStatus{true: schema.HoldExpired, false: schema.HoldActive}[activeAge > 0])
			leader.StopProcess(false)
			s.RunFor(2 * time.Second)
			s.RequireHoldStatus(added, schema.HoldExpired)
		})
	}
}

func TestOverdueHoldExpiresAfterRestoreThatFollowsEmptyOne(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		record, hold := createPastHold(s, "hold", time.Hour, 2*time.Hour)
		order := s.AwaitOutcome(s.Send(s.NewCheckout("order", 1)), schema.OK)
		startNewCluster(s)
		s.ClearFaultsAndWaitForRecovery()
		for _, action := range []schema.Maintenance{{Action: schema.StopWrites}, {Action: schema.StartRestore, BackupID: 1}, {Action: schema.FinishRestore, BackupID: 1}} {
			for _, group := range sim.ScenarioGroups {
				s.Maintain(group, action)
			}
		}
		s.RunFor(time.Second)
		s.Network.Intercept = isVerificationQuery // The first leader expires nothing.
		restoreOrderAndHolds(s, order, 1, []schema.Record{record})
		s.GetLeader(sim.OrderGroup).StopProcess(false)
		s.Network.Intercept = nil
		s.RunFor(3 * time.Second)
		s.RequireHoldStatus(hold, schema.HoldExpired)
	})
}
