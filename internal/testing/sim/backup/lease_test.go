package backup

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestRenewedBackupOutlastsLifetimeOfSavedRows(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		const epoch = 1
		export := schema.Maintenance{Action: schema.ExportItems, Section: schema.RowSection, Number: epoch}
		exportRows := func() schema.Code {
			return s.SubmitAt(s.Client, sim.PaymentGroup, schema.Request{Operation: schema.Export, Limit: 1, Argument: export.Append(nil)})().Code
		}
		advanceClocks := func(jump time.Duration) {
			for _, n := range s.Nodes {
				n.AdvanceClock(jump)
			}
			s.RunFor(600 * time.Millisecond)
		}
		s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.StartBackup, Number: epoch})
		s.RunFor(time.Second)
		for elapsed := time.Duration(0); elapsed < 11*time.Minute; elapsed += commit.BackupLeaseDuration * 3 / 4 {
			s.Maintain(sim.PaymentGroup, schema.Maintenance{Action: schema.GetState, Number: epoch})
			advanceClocks(commit.BackupLeaseDuration * 3 / 4)
		}
		sim.RequireEqual("the code of an export within the lease", exportRows(), schema.OK)
		advanceClocks(commit.BackupLeaseDuration)
		sim.RequireEqual("the code of an export after the lease", exportRows(), schema.CursorInvalidated)
	})
}
