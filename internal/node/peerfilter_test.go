package node

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestRebootedGatewayWithoutDirectoryUsesOnlyAdmittedPeers(t *testing.T) {
	if restartGatewayAfterBinding(t, true) {
		t.Fatal("the binding has outlasted the reboot, expected a gateway without any storage")
	}
	n := newUnstartedNode(t, 1)
	n.router = new(router)
	admit, filter := n.newTopologyOptions().Admit, &n.router.peerFilter
	for _, step := range []struct {
		admitted      map[layout.NodeID]bool
		isFirst       bool
		expectedCount int
	}{{isFirst: true, expectedCount: 1}, {admitted: map[layout.NodeID]bool{5: true}, expectedCount: 2}, {expectedCount: 3}} {
		if !step.isFirst {
			admit(step.admitted)
		}
		output := filter.filterOutput([]message.Message{
			{To: message.Address{Node: 0, Port: message.TopologyPort}},
			{To: message.Address{Node: 0, Port: message.GetGroupPort(0)}},
			{To: message.Address{Node: 5, Port: message.GetGroupPort(2)}},
		})
		if isAnswerAdmitted := filter.admits(0, message.GatewayPort); len(output) != step.expectedCount || isAnswerAdmitted != (step.expectedCount == 3) {
			t.Errorf("%+v: the output is %v, and whether node 0 may answer is %t", step, output, isAnswerAdmitted)
		}
	}
}

func TestMemberFiltersNoPeer(t *testing.T) {
	n := newUnstartedNode(t, 0)
	if n.router = new(router); n.newTopologyOptions().Admit != nil || !n.router.peerFilter.admits(0, message.ReplicationPort) {
		t.Error("a member waits for admissions")
	}
}
