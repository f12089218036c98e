package metadata

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

type messageQueue []message.Message

func (q *messageQueue) Send(m message.Message) { *q = append(*q, m) }

func newTestAgent(topology *layout.Topology, node layout.NodeID, queue *messageQueue) *Agent {
	var groups []layout.Group
	for _, placed := range topology.Groups {
		groups = append(groups, placed.Group)
	}
	return NewAgent(AgentOptions{
		Layout: layout.New(groups, 1), Topology: topology, Random: rand.New(rand.NewPCG(1, 1)),
		Outbox:    message.Outbox{Self: message.Address{Node: node, Port: message.TopologyPort}, Sender: queue},
		GetHealth: func() Health { return Health{} },
	})
}

func TestOnlyOneMemberOfStartingSetSubmitsReports(t *testing.T) {
	topology, members := newFixture(3).topology, listSetMembers(layout.ReplicaCount)
	var queue messageQueue
	agents := map[layout.NodeID]*Agent{}
	for _, node := range members {
		agents[node] = newTestAgent(topology, node, &queue)
	}
	isSubmitter := map[layout.NodeID]bool{}
	for now := startTime; now.Before(startTime.Add(2 * tickInterval)); now = now.Add(10 * time.Millisecond) {
		for _, agent := range agents {
			agent.Flush(now)
		}
		for ; len(queue) > 0; queue = queue[1:] {
			if m := queue[0]; agents[m.To.Node] == nil {
				isSubmitter[m.From.Node] = true
			} else if m.Event == nil {
				agents[m.To.Node].Receive(now, m)
			}
		}
	}
	if len(isSubmitter) != 1 {
		t.Errorf("the submitters are %v, expected one", isSubmitter)
	}
}

func TestLargeTopologyReachesAllSetsOverSeveralTicks(t *testing.T) {
	const setCount = 200
	var queue messageQueue
	agent, hasCopy := newTestAgent(newFixture(setCount).topology, 0, &queue), map[layout.NodeID]bool{}
	for tick := range 10 {
		now, sentBytes := startTime.Add(time.Duration(tick)*tickInterval), 0
		agent.Flush(now)
		for set := range layout.NodeID(setCount - 1) {
			if from := (set + 1) * layout.ReplicaCount; !hasCopy[from] {
				agent.Receive(now, message.Message{From: message.Address{Node: from}, Payload: reportMessage{kind: submission}.encode()})
			}
		}
		for ; len(queue) > 0; queue = queue[1:] {
			if messageType, _ := queue[0].Open(); messageType == message.TopologyCopy {
				hasCopy[queue[0].To.Node], sentBytes = true, sentBytes+len(queue[0].Payload)
			}
		}
		if limit := maxCopyBytesPerTick + len(agent.copyPayload); sentBytes > limit {
			t.Fatalf("tick %d sent %d bytes of copies, expected at most %d", tick, sentBytes, limit)
		}
	}
	if len(hasCopy) != setCount-1 {
		t.Errorf("%d sets have a copy of %d bytes, expected %d", len(hasCopy), len(agent.copyPayload), setCount-1)
	}
}

func TestRenewalIntervalIncludesAgeOfAdoptedRenewal(t *testing.T) {
	for _, retention := range []time.Duration{2 * time.Second, 30 * time.Second} {
		for age, isRenewalExpected := range map[time.Duration]bool{-time.Hour: false, time.Second: false, minRenewalInterval + time.Second: true} {
			n, topology := &agentNetwork{now: startTime}, newMovedTopology(layout.RetiredGroup)
			index := slices.IndexFunc(topology.Groups, func(g layout.PlacedGroup) bool { return g.State == layout.RetiredGroup })
			topology.Settings.RetiredGroupRetention = retention
			topology.Groups[index].RetiredAt = startTime.Add(-time.Hour)
			n.startAgents(topology, 7)
			agent, renewed := n.agents[7], topology.Clone()
			retiredAt := startTime.Add(max(minRenewedRetention-retention, 0) - age)
			renewed.Groups[index].RetiredAt = retiredAt
			agent.mergeTopology(renewed)
			agent.hasRetiredFeedRead = true
			agent.renewRetention(startTime)
			if actual := agent.Topology.Groups[index].RetiredAt; actual.Before(retiredAt) || actual.After(retiredAt) != isRenewalExpected {
				t.Errorf("retention %v, age %v: RetiredAt went from %v to %v, expected a renewal: %t", retention, age, retiredAt, actual, isRenewalExpected)
			}
		}
	}
}
