package node

import (
	"errors"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/transport"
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

func TestRouterExchangesMessagesOnlyWithAdmittedPeers(t *testing.T) {
	n := newUnstartedNode(t, 1)
	certificate, authority, err := n.config.LoadPeerCredentials(n.self)
	if err != nil {
		t.Fatal(err)
	}
	r, err := newRouter(n.self.ID, nil, 1)
	if err != nil {
		t.Fatal(err)
	}
	r.peerFilter.enable()(map[layout.NodeID]bool{5: true})
	loop := r.scheduler.GetPrimaryLoop()
	r.transport, err = transport.Listen(transport.Options{
		ActiveVersion: n.config.GetTopology().ClusterVersion, Self: n.self.ID, Peers: n.listPeers(n.config), Certificate: certificate, Authority: authority,
		Loop: loop, Logger: n.Logger, Deliver: r.deliver, OnPeerDown: func(layout.NodeID) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	r.scheduler.Start()
	self := message.Address{Node: n.self.ID, Port: message.GatewayPort}
	for _, peer := range []message.Address{{Node: 0, Port: message.GetGroupPort(0)}, {Node: 5, Port: message.GetGroupPort(2)}} {
		r.send(message.Message{From: self, To: peer, Payload: []byte{byte(message.Requests)}})
		r.deliver([]message.Message{{From: peer, To: self, Payload: []byte{byte(message.Responses)}}})
	}
	loop.Call(func() { r.sendRemote(time.Time{}) })
	if sentCount, receivedCount := r.transport.GetStatistics().MessagesSent, len(r.getGatewayDriver(0).mailbox); sentCount != 1 || receivedCount != 1 {
		t.Errorf("the router sent %d messages and delivered %d, expected one each", sentCount, receivedCount)
	}
	if err := errors.Join(r.transport.Close(), r.scheduler.Stop()); err != nil {
		t.Error(err)
	}
}

func TestMemberFiltersNoPeer(t *testing.T) {
	n := newUnstartedNode(t, 0)
	if n.router = new(router); n.newTopologyOptions().Admit != nil || !n.router.peerFilter.admits(0, message.ReplicationPort) {
		t.Error("a member waits for admissions")
	}
}
