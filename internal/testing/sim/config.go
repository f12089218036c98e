package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// config is what stays constant during a run.
type config struct {
	// groupCounts is indexed by layout.Kind. The order database has orderSetCount sets of five nodes.
	groupCounts                      [3]int
	orderSetCount, gatewayNodeCount  int
	retainedLogBytes, segmentBytes   int
	checkpointLogBytes               int
	checkpointInterval               time.Duration
	linkDelay, syncDelay, actorDelay time.Duration
	// isReordering lets the messages of one link pass each other even without a fault.
	isReordering bool
	// needsRelays makes every response ask its gateway to use a relay, as a leader does only under load.
	needsRelays    bool
	gatewayTimeout time.Duration
	roundCount     int
	// faults are those that the run draws from. A small subset reaches deeper states than a mix of all.
	faults []int
}

func drawConfig(random *rand.Rand) config {
	c := config{
		groupCounts:        [3]int{drawElement(random, 1, 1, 1, 2, 2, 3), drawElement(random, 1, 1, 2), drawElement(random, 1, 1, 2)},
		orderSetCount:      drawElement(random, 1, 1, 1, 2),
		gatewayNodeCount:   random.IntN(2),
		retainedLogBytes:   drawElement(random, 1, 1, 1<<10, 1<<20),
		segmentBytes:       drawElement(random, 512, 2<<10, 8<<10),
		checkpointLogBytes: drawElement(random, 600, 2<<10, 8<<10),
		checkpointInterval: drawElement(random, 200*time.Millisecond, time.Second, time.Minute),
		linkDelay:          drawElement(random, 200*time.Microsecond, time.Millisecond, 4*time.Millisecond),
		syncDelay:          drawElement(random, 200*time.Microsecond, 2*time.Millisecond, 8*time.Millisecond),
		actorDelay:         drawElement(random, 20*time.Microsecond, 200*time.Microsecond, 2*time.Millisecond),
		isReordering:       random.IntN(3) == 0,
		gatewayTimeout:     drawElement(random, clientTimeout, gateway.DefaultTimeout),
		roundCount:         3 + random.IntN(drawElement(random, 8, 8, 25)),
	}
	c.needsRelays = c.orderSetCount > 1
	for range drawElement(random, 2, 3, 5, 20) {
		c.faults = append(c.faults, random.IntN(len(faultTypes)))
	}
	return c
}

// createTopology places the groups on sets of five nodes: first those of the order database, then one for payments.
func (s *simulation) createTopology() {
	var groups []layout.Group
	for kind, count := range s.groupCounts {
		firstSlot := layout.Slot(0)
		for i := range count {
			group := layout.Group{ID: layout.GroupID(len(groups)), Kind: layout.Kind(kind), FirstSlot: firstSlot, EndSlot: layout.SlotCount}
			group.Name = fmt.Sprintf("%v-%d", group.Kind, i)
			if i < count-1 { // Uneven boundaries make order groups span two payment groups.
				group.EndSlot = layout.Slot(layout.SlotCount*(i+1)/count + (s.random.IntN(4096)-2048)/(1+count/4))
			}
			set := len(groups) % s.orderSetCount
			if group.Kind == layout.Payment {
				set = s.orderSetCount
			}
			for member, offset := range s.random.Perm(layout.ReplicaCount) {
				group.Members[member] = layout.NodeID(set*layout.ReplicaCount + offset)
			}
			groups, firstSlot = append(groups, group), group.EndSlot
			s.groups = append(s.groups, newGroupHistory())
		}
	}
	s.layout = layout.New(groups, s.random.Uint64())
	for id := range (s.orderSetCount+1)*layout.ReplicaCount + s.gatewayNodeCount {
		s.nodes = append(s.nodes, newNode(s, layout.NodeID(id)))
	}
	s.network, s.history.gateways = newNetwork(len(s.nodes)), s.nodes
}
