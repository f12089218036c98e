package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// The stall starts before the successor has had normal latency for long enough to end its exemption from suspicion.
func TestSuccessorWithStalledDiskIsReplaced(t *testing.T) {
	runFailoverSeeds(t, 5, func(f *failover) {
		f.createRows()
		group := f.layout.ListGroups(layout.Inventory)[0].ID
		first := f.getLeader(group)
		f.faultyNodes, f.requestInterval = []*node{first}, sparseRequestInterval
		f.sendRequests()
		first.blockActors(clientTimeout)
		f.runFor(clientTimeout + 200*time.Millisecond)
		successor := f.getLeader(group)
		requireEqual("whether the paused leader was replaced", successor != first, true)
		successor.blockActors(2*time.Second, message.LogPort)
		f.runFor(time.Second)
		requireEqual("whether the successor was replaced", f.getLeader(group) != successor, true)
		f.finishRequests()
	})
}
