package recovery

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// maxLogFileCount covers the spare segments and those of a few checkpoint intervals.
const maxLogFileCount = 100

// runWithUnsavedOrder lets script start with an order that only the logs of group have. They are shared with the inventory
// group and with a second order group, which witnesses the catalog's writes.
func runWithUnsavedOrder(t *testing.T, script func(s *sim.Scenario, group layout.GroupID)) {
	sim.RunScriptOnGroups(t, 1, [3]int{2, 1, 1}, func(s *sim.Scenario) {
		s.ExecuteCheckouts("released", 20)
		s.RunFor(3 * time.Second)
		group := s.Layout.FindGroup(layout.Order, layout.HashSlot(sim.CustomerName))
		for _, n := range s.ListMembers(group) {
			n.Process.Stores[group].IsSaveBlocked = true
		}
		order := s.AwaitOutcome(s.Send(s.NewCheckout("unsaved", 1)), schema.OK)
		script(s, group)
		s.RestartNodes(true, s.ListMembers(group)...)
		sim.RequireEqual("the replayed attempt", s.AwaitOutcome(s.Send(s.NewCheckout("unsaved", 1)), schema.OK).Attempt, order.Attempt)
	})
}

func countLogFilesAfterCatalogWrites(s *sim.Scenario, group layout.GroupID) (maxCount int) {
	for i := range 200 {
		s.CreateFreeSKU(fmt.Appendf(nil, "catalog-%d", i), 1, 1)
		s.RunFor(100 * time.Millisecond)
	}
	for _, n := range s.ListMembers(group) {
		names, _ := n.Disk.LogFiles.ListFiles()
		maxCount = max(maxCount, len(names))
	}
	return maxCount
}

func TestBlockedGroupDoesNotKeepLogSegments(t *testing.T) {
	runWithUnsavedOrder(t, func(s *sim.Scenario, group layout.GroupID) {
		for _, n := range s.ListMembers(group) {
			n.BlockActors(time.Minute, message.GetGroupPort(group))
		}
		if count := countLogFilesAfterCatalogWrites(s, group); count > maxLogFileCount {
			sim.Failf("a log has %d files, expected at most %d", count, maxLogFileCount)
		}
	})
}

func TestDetachedLogDoesNotKeepLogSegments(t *testing.T) {
	runWithUnsavedOrder(t, func(s *sim.Scenario, group layout.GroupID) {
		detached := s.ListFollowers(group)[0]
		for _, n := range s.ListMembers(group) {
			n.Process.Stores[group].IsSaveBlocked = false
		}
		detached.StopProcess(false)
		detached.EraseStore(group)
		s.Network.Intercept = func(m message.Message) bool { return sim.HasType(m, message.CheckpointRequest) }
		detached.StartProcess()
		count := countLogFilesAfterCatalogWrites(s, group)
		sim.RequireEqual("whether the replica waits for a checkpoint", detached.IsWaitingFor(group, recovery.Checkpoint), true)
		if count > maxLogFileCount {
			sim.Failf("a log has %d files, expected at most %d", count, maxLogFileCount)
		}
		s.RestartNodes(false, detached)
		s.RunFor(time.Second)
		sim.RequireEqual("whether the rewritten log waits for a checkpoint", detached.IsWaitingFor(group, recovery.Checkpoint), true)
		s.Network.Intercept = nil
		s.RunUntil("the end of the recovery", func() bool { return !detached.IsRecovering() })
	})
}
