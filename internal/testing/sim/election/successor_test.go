package election

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The stall starts before the successor has had normal latency for long enough to end its exemption from suspicion.
func TestSuccessorWithStalledDiskIsReplaced(t *testing.T) {
	runFailoverSeeds(t, 5, func(f *failover) {
		f.createRows()
		group := f.Layout.ListGroups(layout.Inventory)[0].ID
		first := f.GetLeader(group)
		f.faultyNodes, f.requestInterval = []*sim.Node{first}, sparseRequestInterval
		f.sendRequests()
		first.BlockActors(sim.ClientTimeout)
		f.RunFor(sim.ClientTimeout + 200*time.Millisecond)
		successor := f.GetLeader(group)
		sim.RequireEqual("whether the paused leader was replaced", successor != first, true)
		successor.BlockActors(2*time.Second, message.LogPort)
		f.RunFor(time.Second)
		sim.RequireEqual("whether the successor was replaced", f.GetLeader(group) != successor, true)
		f.finishRequests()
	})
}
