package commit

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// Format 1 sent no decision after a refusal, so an upgraded participant can have such prepares until its first counted commit.
func TestParticipantWithoutCountedCommitIsToldToAbortFormat1Prepares(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		for _, hasCommit := range []bool{false, true} {
			s.HoldMessages(func(m message.Message) bool { return sim.HasItem(m, commit.AbortFormat1Item) })
			s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
			s.RunFor(2 * time.Second)
			isSent := slices.ContainsFunc(s.Held, func(m message.Message) bool { return sim.IsBatchFor(m, sim.InventoryGroup) })
			sim.RequireEqual("whether the inventory group was sent the item", isSent, !hasCommit)
			s.ReleaseMessages()
			s.ExecuteCheckouts("key", 1)
		}
	})
}
