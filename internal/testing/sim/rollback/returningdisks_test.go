package rollback

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The inventory group has lost nothing, so its log on the old disks continues that of the latest ones. The payment group is
// stopped, so no peer proves the rollback in time. One disk at a time meets a leader, and three at once meet none.
func TestLatestDisksReturnBeforeRollbackIsProven(t *testing.T) {
	for _, batchSize := range []int{1, 3} {
		t.Run(fmt.Sprint(batchSize, " at once"), func(t *testing.T) {
			sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
				s.RunFor(time.Second)
				copies := s.CopyCluster()
				for _, n := range s.ListMembers(sim.PaymentGroup) {
					n.StopProcess(false)
				}
				s.HasSeveralHistories = true
				read := applyUnwitnessedWrite(s, sim.OrderGroup)
				s.RunFor(time.Second)
				members, latest := s.ListMembers(sim.OrderGroup), map[*sim.Node]sim.DiskImage{}
				for _, n := range members {
					latest[n] = swapDisk(n, copies[sim.OrderGroup].Images[n], false)
				}
				s.RestartNodes(false, members...)
				for batch := range slices.Chunk(members, batchSize) {
					s.RunFor(2 * time.Second)
					for _, n := range batch {
						swapDisk(n, latest[n], false)
					}
					s.RestartNodes(false, batch...)
				}
				s.RestartNodes(false, s.ListMembers(sim.PaymentGroup)...)
				s.RunUntil("a healthy cluster", (&timeline{Scenario: s}).isHealthy)
				sim.RequireEqual("the code of "+read.String(), s.Execute(read).Code, schema.OK)
				s.ExecuteCheckouts("after", 1)
			})
		})
	}
}
