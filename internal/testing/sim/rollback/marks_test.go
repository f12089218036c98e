package rollback

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestShortLogsAreRefusedAfterUnconfirmedPeersRebootInTurn(t *testing.T) {
	for _, group := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup} {
		sim.RunScript(t, func(s *sim.Scenario) {
			old, members := s.CopyGroup(group), s.ListMembers(group)
			s.ClearFaultsAndWaitForRecovery()
			peers := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *sim.Node) bool { return len(n.Hosted) == 0 || slices.Contains(members, n) })
			for _, n := range peers {
				n.StopProcess(false)
				sim.RequireEqual("the error of RevokeMark", n.Disk.Marks.Revoke(), nil)
			}
			read := applyUnwitnessedWrite(s, group)
			s.StopAndSaveDisks(members, false)
			s.RestartNodes(false, peers...)
			s.RunFor(time.Second)
			for _, n := range peers {
				s.RestartNodes(true, n)
				s.RunFor(time.Second)
			}
			restoreWithoutReboot(s, old)
			requireRefusal(s, read)
			requireRollbackReport(s, group)
		})
	}
}
