package metadata

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// agentNetwork runs the agents of newFixture(2). Node 0 leads the metadata group once it has started.
type agentNetwork struct {
	now    time.Time
	queue  messageQueue
	agents [20]*Agent
	// stored has the last argument of each node's Adopt.
	stored                       [20]*layout.Topology
	discardCounts, restartCounts [20]int
	history                      ReplicaHistory
	answerCall                   func(*gateway.Call)
}

func (n *agentNetwork) startAgents(topology *layout.Topology, nodes ...layout.NodeID) {
	for _, node := range nodes {
		n.stored[node] = topology
		n.agents[node] = NewAgent(AgentOptions{
			Layout: topology.GetLayout(layout.New([]layout.Group{topology.Groups[0].Group}, 1)), Topology: topology,
			Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
			Outbox:            message.Outbox{Self: message.Address{Node: node, Port: message.TopologyPort}, Sender: &n.queue},
			GetHealth:         func() Health { return Health{IsVerified: true, HasLeaders: true} },
			Adopt:             func(adopted *layout.Topology) { n.stored[node] = adopted },
			Discard:           func() { n.discardCounts[node]++ },
			Restart:           func() { n.restartCounts[node]++ },
			GetReplicaHistory: func(layout.GroupID) (ReplicaHistory, bool) { return n.history, true },
			Submit: func(submission *gateway.Submission) {
				for i := range submission.Calls {
					n.answerCall(&submission.Calls[i])
				}
				submission.OnDone()
			},
		})
		n.agents[node].Receive(n.now, message.Message{Event: leadershipChanged{node == 0}})
	}
}

func (n *agentNetwork) runTicks(count int) {
	for range count {
		n.now = n.now.Add(tickInterval)
		for _, agent := range n.agents {
			if agent != nil {
				agent.Flush(n.now)
			}
		}
		for ; len(n.queue) > 0; n.queue = n.queue[1:] {
			if m := n.queue[0]; m.Event == nil && n.agents[m.To.Node] != nil {
				n.agents[m.To.Node].Receive(n.now, m)
			}
		}
	}
}

var originalMembers = slices.Concat(listSetMembers(0), listSetMembers(5))

const movedCutoverID = 77

// newMovedTopology returns a later topology of newFixture(2), in which the nodes 15 to 19 have taken over from group 1.
func newMovedTopology(sourceState layout.GroupState) *layout.Topology {
	t := newFixture(2).topology
	moved := t.Groups[1]
	moved.ID, moved.Step, moved.Cutover.ID, moved.Members = 2, 1, movedCutoverID, [layout.ReplicaCount]layout.NodeID(listSetMembers(15))
	t.Epoch, t.Groups = 5, append(t.Groups, moved)
	t.Groups[1].State = sourceState
	return t
}

func TestGroupsOfGivenUpHistoryAreNotAdopted(t *testing.T) {
	for name, laterNodes := range map[string][]layout.NodeID{"spare": {10}, "two members": {3, 4}, "freed member": {5}, "new replica set": listSetMembers(15)} {
		for _, state := range []layout.GroupState{layout.RetiredGroup, layout.DeletedGroup} {
			n, copied := &agentNetwork{now: startTime}, newFixture(2).topology
			n.startAgents(copied, originalMembers...)
			n.startAgents(newMovedTopology(state), laterNodes...)
			n.runTicks(12)
			for _, node := range originalMembers {
				if !slices.Contains(laterNodes, node) && !n.agents[node].Topology.HasSameGroups(copied) {
					t.Errorf("%s with a %v group: node %d has adopted %s", name, state, node, n.agents[node].Topology.Encode())
				}
			}
			hasReplicas := len(n.agents[laterNodes[0]].runningGroups) > 0
			if count := n.discardCounts[laterNodes[0]]; (count == 0) != hasReplicas {
				t.Errorf("%s with a %v group: %d requests to discard the topology, expected them only without replicas", name, state, count)
			}
		}
	}
}

func TestLaggingNodesAdoptGroupsOfQuorum(t *testing.T) {
	n, moved := &agentNetwork{now: startTime}, newMovedTopology(layout.RetiredGroup)
	n.startAgents(newFixture(2).topology, append(slices.Clone(originalMembers), 10)...)
	n.startAgents(moved, 1, 2, 3, 5) // Node 5 submits the reports of a set in which only it has the groups.
	n.runTicks(12)
	for node, agent := range n.agents {
		if agent != nil && (!n.stored[node].HasSameGroups(moved) || n.discardCounts[node] > 0) {
			t.Errorf("node %d has stored %s and discarded %d topologies, expected the later groups", node, n.stored[node].Encode(), n.discardCounts[node])
		}
	}
}

func TestMemberThatRunsThroughReturnSpreadsNoGroups(t *testing.T) {
	for _, running := range []layout.NodeID{3, 7} {
		// The sets return together after no pause or a long one, or the other set returns first.
		for _, pauses := range [][2]int{{0, 0}, {5, 0}, {5, 5}} {
			n, copied := &agentNetwork{now: startTime}, newFixture(2).topology
			n.startAgents(newMovedTopology(layout.RetiredGroup), originalMembers...)
			n.runTicks(3)
			others := slices.DeleteFunc(slices.Clone(originalMembers), func(node layout.NodeID) bool { return node == running })
			for _, node := range others {
				n.agents[node] = nil
			}
			for i, isOwnSet := range []bool{false, true} {
				n.runTicks(pauses[i])
				n.startAgents(copied, slices.DeleteFunc(slices.Clone(others), func(node layout.NodeID) bool {
					return slices.Contains(listSetMembers(running), node) != isOwnSet
				})...)
			}
			n.runTicks(12)
			if index := slices.IndexFunc(others, func(node layout.NodeID) bool { return !n.stored[node].HasSameGroups(copied) }); index >= 0 {
				t.Errorf("pauses of %v ticks: node %d has stored the groups of node %d", pauses, others[index], running)
			}
		}
	}
}

func TestIsolatedPublisherStillSpreadsItsCutover(t *testing.T) {
	n, moved := &agentNetwork{now: startTime}, newMovedTopology(layout.RetiredGroup)
	importing := moved.Clone()
	importing.Groups[1].State, importing.Groups[2].State, importing.Groups[2].Cutover = layout.ActiveGroup, layout.ImportingGroup, layout.Cutover{}
	n.startAgents(importing, 7)
	n.agents[7].Receive(n.now, message.Message{Event: message.CutoverFinished{Layout: moved.GetLayout(n.agents[7].Layout)}})
	n.runTicks(5)
	n.startAgents(importing, 5, 6, 8, 9)
	if n.runTicks(3); !n.stored[5].HasSameGroups(moved) {
		t.Errorf("node 5 has stored %s, expected the cutover", n.stored[5].Encode())
	}
}

func TestQuorumOfLaterDisksRetiresGroupsOfCopyAsExpected(t *testing.T) {
	n, copied := &agentNetwork{now: startTime}, newFixture(2).topology
	n.startAgents(copied, originalMembers...)
	n.startAgents(newMovedTopology(layout.RetiredGroup), 7, 8, 9)
	n.runTicks(5)
	knownissue.ExpectFailure(t, knownissue.Deterministic, !n.stored[0].HasSameGroups(copied), "node 0 has stored the groups of the later disks")
}
