package resize

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestResizeFinishesAfterDeadMemberIsReplaced(t *testing.T) {
	for _, isTarget := range []bool{false, true} {
		for _, delay := range []time.Duration{0, time.Second, 3 * time.Second} {
			t.Run(fmt.Sprint("target ", isTarget, " after ", delay), func(t *testing.T) {
				sim.RunResizeScript(t, func(s *sim.Scenario) {
					s.ExecuteCheckouts("before", 2)
					group := s.StartMove(sim.InventoryGroup)
					if !isTarget {
						group = sim.InventoryGroup
					}
					s.RunFor(delay)
					dead := s.ListMembers(group)[s.Random.IntN(layout.ReplicaCount)]
					dead.StopProcess(true)
					s.CommitSetting("dead_node_timeout", "10s")
					s.RunFor(10 * time.Second)
					s.RunUntil("a replacement", func() bool { return s.Counters["replacements"] > 0 })
					s.RunUntil("the cutover", func() bool { return !s.IsResizing() })
					s.ExecuteCheckouts("after", 2)
					s.RequireSold(4)
					s.CheckGuarantees()
				})
			})
		}
	}
}

func TestTargetLeaderThatBlocksDuringCutoverIsReplaced(t *testing.T) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		target := s.StartMove(sim.InventoryGroup)
		awaitPhase(s, sim.InventoryGroup, reshard.Committed)
		s.GetLeader(target).BlockActors(sim.Forever, message.GetGroupPort(target))
		s.ExecuteCheckouts("after", 2)
	})
}
