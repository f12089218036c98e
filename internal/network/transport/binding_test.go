package transport

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// createSetWithSpares returns two members, and then spareCount machines without a replica set.
func createSetWithSpares(t *testing.T, spareCount int) []*testNode {
	nodes, _ := createNodes(t, strings.Repeat("a", 2+spareCount))
	peers := nodes[0].options.Peers
	for i := range peers {
		peers[i].Neighbors = nil
	}
	peers[0].Neighbors, peers[1].Neighbors = []layout.NodeID{1}, []layout.NodeID{0}
	return nodes
}

// bindMachine makes the machine of n, which has not started, run member.
func (n *testNode) bindMachine(member layout.NodeID, bindingNumber uint16) {
	n.options.Peers = slices.Clone(n.options.Peers)
	n.options.Peers[member].Generation = layout.NewGeneration(bindingNumber, layout.MachineID(n.options.Self), 0)
	n.options.Self = member
}

func TestBoundSpareDisplacesMemberAtUninformedPeer(t *testing.T) {
	nodes := createSetWithSpares(t, 1)
	old, other, spare := nodes[0], nodes[1], nodes[2]
	var isReplaced atomic.Bool
	old.options.OnReplaced = func(error) { isReplaced.Store(true) }
	spare.bindMachine(0, 1)
	startNodes(t, nodes...)
	sendUntilDelivered(t, old, other)
	sendUntilDelivered(t, spare, other)
	requireNoDelivery(t, old, other)
	sendUntilDelivered(t, other, spare)
	requireCondition(t, "the old process learns of its replacement", func() bool {
		old.sendSequence(other, 8)
		return isReplaced.Load()
	})
}

func TestGenerationDirectsDialsToBoundMachine(t *testing.T) {
	nodes := createSetWithSpares(t, 1)
	other, spare := nodes[1], nodes[2]
	spare.bindMachine(0, 1)
	startNodes(t, nodes...)
	requireNoError(t, other.RaiseGenerations(layout.Generations{spare.self.Generation}))
	sendUntilDelivered(t, other, spare)
	_, err := other.OpenStream(t.Context(), 0)
	requireNoError(t, err)
}

func TestSpareReceivesNothingForMemberBeforeItsRestart(t *testing.T) {
	nodes := createSetWithSpares(t, 1)
	old, other, spare := nodes[0], nodes[1], nodes[2]
	startNodes(t, other, spare)
	requireNoError(t, other.RaiseGenerations(layout.Generations{layout.NewGeneration(1, 2, 0)}))
	other.sendSequence(old, 8)
	requireCondition(t, "the message expires", func() bool { return other.GetStatistics().MessagesDropped == 1 })
	if _, err := other.OpenStream(t.Context(), 0); err == nil || len(spare.getReceived()) > 0 {
		t.Fatalf("the spare received %v, and the stream's error is %v; expected neither to succeed", spare.getReceived(), err)
	}
}

func TestSparesWithSameBindingNumberDoNotTie(t *testing.T) {
	nodes := createSetWithSpares(t, 2)
	other, lower, higher := nodes[1], nodes[2], nodes[3]
	lower.bindMachine(0, 1)
	higher.bindMachine(0, 1)
	startNodes(t, other, lower, higher)
	sendUntilDelivered(t, lower, other)
	sendUntilDelivered(t, higher, other)
	requireNoDelivery(t, lower, other)
}

func TestOnlyCurrentSpareCanClaimBinding(t *testing.T) {
	t.Run("retired spare", func(t *testing.T) {
		nodes := createSetWithSpares(t, 1)
		nodes[2].bindMachine(0, 9)
		startNodes(t, nodes...)
		requireNoError(t, nodes[1].RaiseGenerations(layout.Generations{2: layout.RetiredGeneration}))
		requireNoDelivery(t, nodes[2], nodes[1])
		sendUntilDelivered(t, nodes[0], nodes[1])
	})
	t.Run("member", func(t *testing.T) {
		nodes, _ := createNodes(t, "aaa")
		nodes[2].bindMachine(0, 9)
		startNodes(t, nodes...)
		requireNoDelivery(t, nodes[2], nodes[1])
		sendUntilDelivered(t, nodes[0], nodes[1])
	})
}

func TestAddedPeerIsAcceptedWithoutRestart(t *testing.T) {
	nodes := createSetWithSpares(t, 1)
	member, added := nodes[0], nodes[2]
	member.options.Peers = member.options.Peers[:2]
	startNodes(t, nodes...)
	requireNoDelivery(t, added, member)
	member.UpdatePeers(added.options.Peers)
	sendUntilDelivered(t, added, member)
	sendUntilDelivered(t, member, added)
}

func TestFrameForUnknownNodeIsDroppedAndKeepsConnection(t *testing.T) {
	nodes := startCluster(t, "aa")
	sender, receiver := nodes[0], nodes[1]
	sendUntilDelivered(t, sender, receiver)
	const unknown = 2
	own, destination := message.Address{Node: 0}, message.Address{Node: 1}
	frames := []frame{
		{Message: message.Message{From: own, To: destination}, origin: machine{Node: unknown}},
		{Message: message.Message{From: message.Address{Node: unknown}, To: destination}},
		{Message: message.Message{From: own, To: message.Address{Node: unknown}}},
		{Message: message.Message{From: own, To: destination}, otherRelay: newOptionalNode(unknown)},
	}
	sender.options.Loop.Call(func() {
		for _, f := range frames {
			sender.peers[1].sendFrame(f, sender.readClock())
		}
	})
	sendUntilDelivered(t, sender, receiver)
	requireCondition(t, "the frames are dropped", func() bool { return receiver.GetStatistics().MessagesDropped == uint64(len(frames)) })
	if count := receiver.GetStatistics().Handshakes; count != 1 {
		t.Fatalf("the receiver established %d connections, expected 1", count)
	}
}

func TestOlderBinaryIsRefusedOnlyAfterActivation(t *testing.T) {
	nodes, _ := createNodes(t, "aaa")
	old, finalized, unaware := nodes[0], nodes[1], nodes[2]
	for i := range nodes {
		old.options.Peers[i].Neighbors = nil // no relays
	}
	old.options.SupportedVersions = version.Range{Min: 1, Max: 1}
	finalized.options.SupportedVersions, unaware.options.SupportedVersions = version.Range{Min: 1, Max: 2}, version.Range{Min: 1, Max: 2}
	startNodes(t, nodes...)
	sendUntilDelivered(t, old, finalized)
	sendUntilDelivered(t, finalized, old)

	finalized.ActivateVersion(2)
	requireNoDelivery(t, finalized, old)
	requireNoDelivery(t, old, finalized)
	sendUntilDelivered(t, unaware, finalized)
	requireCondition(t, "both nodes name the version", func() bool {
		old.sendSequence(finalized, 8)
		return strings.HasSuffix(old.ListRefusedPeers()[1], "cluster version 2") && strings.HasSuffix(finalized.ListRefusedPeers()[0], "cluster version 2")
	})
}

func TestRemovalFencesBoundMachine(t *testing.T) {
	nodes := createSetWithSpares(t, 1)
	other, spare := nodes[1], nodes[2]
	var isReplaced atomic.Bool
	spare.options.OnReplaced = func(error) { isReplaced.Store(true) }
	spare.bindMachine(0, 1)
	startNodes(t, other, spare)
	sendUntilDelivered(t, spare, other)
	requireNoError(t, other.RaiseGenerations(layout.Generations{2: layout.RetiredGeneration}))
	requireNoDelivery(t, spare, other)
	requireCondition(t, "the removed process learns of its removal", func() bool {
		spare.sendSequence(other, 8)
		return isReplaced.Load()
	})
}

func TestGenerationOfClusterFileIsEnforcedOnlyLocally(t *testing.T) {
	nodes, _ := createNodes(t, "aaa")
	member, edited, other := nodes[0], nodes[1], nodes[2]
	for i := range nodes {
		member.options.Peers[i].Neighbors = nil // no relays
	}
	edited.options.Peers = slices.Clone(edited.options.Peers)
	edited.options.Peers[0].AddressGeneration = 7
	startNodes(t, nodes...)
	requireNoDelivery(t, member, edited)
	sendUntilDelivered(t, edited, other)
	sendUntilDelivered(t, member, other)
	requireCondition(t, "the refusal is reported", func() bool {
		member.sendSequence(edited, 8)
		return strings.HasSuffix(edited.ListRefusedPeers()[0], "cluster.toml has 7")
	})
}
