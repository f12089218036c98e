package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Config is what stays constant during a run.
type Config struct {
	// GroupCounts is indexed by layout.Kind. The order database has orderSetCount sets of five nodes.
	GroupCounts                      [3]int
	orderSetCount, GatewayNodeCount  int
	RetainedLogBytes, SegmentBytes   int
	CheckpointLogBytes               int
	CheckpointInterval               time.Duration
	LinkDelay, SyncDelay, ActorDelay time.Duration
	// isReordering lets the messages of one link pass each other even without a fault.
	isReordering bool
	// needsRelays makes every response ask its gateway to use a relay, as a leader does only under load.
	needsRelays bool
	// hasTopology adds the metadata group and spares; see topology.go.
	hasTopology bool
	// hasResizes needs hasTopology; see resize.go.
	hasResizes bool
	// hasLoad gives each machine a changing utilization, so that leaders spread and move; see load.go.
	hasLoad        bool
	GatewayTimeout time.Duration
	roundCount     int
	// faults are those that the run draws from. A small subset reaches deeper states than a mix of all.
	faults []int
}

func DrawConfig(random *rand.Rand) Config {
	c := Config{
		GroupCounts:        [3]int{DrawElement(random, 1, 1, 1, 2, 2, 3), DrawElement(random, 1, 1, 2), DrawElement(random, 1, 1, 2)},
		orderSetCount:      DrawElement(random, 1, 1, 1, 2),
		GatewayNodeCount:   random.IntN(2),
		RetainedLogBytes:   DrawElement(random, 1, 1, 1<<10, 1<<20),
		SegmentBytes:       DrawElement(random, 512, 2<<10, 8<<10),
		CheckpointLogBytes: DrawElement(random, 600, 2<<10, 8<<10),
		CheckpointInterval: DrawElement(random, 200*time.Millisecond, time.Second, time.Minute),
		LinkDelay:          DrawElement(random, 200*time.Microsecond, time.Millisecond, 4*time.Millisecond),
		SyncDelay:          DrawElement(random, 200*time.Microsecond, 2*time.Millisecond, 8*time.Millisecond),
		ActorDelay:         DrawElement(random, 20*time.Microsecond, 200*time.Microsecond, 2*time.Millisecond),
		isReordering:       random.IntN(3) == 0,
		GatewayTimeout:     DrawElement(random, ClientTimeout, gateway.DefaultTimeout),
		roundCount:         3 + random.IntN(DrawElement(random, 8, 8, 25)),
	}
	c.needsRelays = c.orderSetCount > 1
	for range DrawElement(random, 2, 3, 5, 20) {
		c.faults = append(c.faults, random.IntN(len(faultTypes)))
	}
	return c
}

// createTopology places the groups on sets of five nodes: first those of the order database, then one for payments.
func (s *Simulation) createTopology() {
	var groups []layout.Group
	for kind, count := range s.GroupCounts {
		firstSlot := layout.Slot(0)
		for i := range count {
			group := layout.Group{ID: layout.GroupID(len(groups)), Kind: layout.Kind(kind), FirstSlot: firstSlot, EndSlot: layout.SlotCount}
			group.Name = fmt.Sprintf("%v-%d", group.Kind, i)
			if i < count-1 { // Uneven boundaries make order groups span two payment groups.
				group.EndSlot = layout.Slot(layout.SlotCount*(i+1)/count + (s.Random.IntN(4096)-2048)/(1+count/4))
			}
			set := len(groups) % s.orderSetCount
			if group.Kind == layout.Payment {
				set = s.orderSetCount
			}
			for member, offset := range s.Random.Perm(layout.ReplicaCount) {
				group.Members[member] = layout.NodeID(set*layout.ReplicaCount + offset)
			}
			groups, firstSlot = append(groups, group), group.EndSlot
			s.Groups = append(s.Groups, NewGroupHistory())
		}
	}
	s.Layout = layout.New(groups, s.Random.Uint64())
	nodeCount := (s.orderSetCount+1)*layout.ReplicaCount + s.GatewayNodeCount
	if s.hasTopology {
		nodeCount += s.addTopology()
	}
	for id := range nodeCount {
		s.Nodes = append(s.Nodes, NewNode(s, layout.NodeID(id)))
	}
	s.Network, s.History.Gateways = NewNetwork(len(s.Nodes)), s.Nodes
}
