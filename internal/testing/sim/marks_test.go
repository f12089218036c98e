package sim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

func TestShortLogsAreRefusedAfterUnconfirmedPeersRebootInTurn(t *testing.T) {
	for _, group := range []layout.GroupID{orderGroup, inventoryGroup} {
		runScript(t, func(s *scenario) {
			old, members := s.copyGroup(group), s.listMembers(group)
			s.healAndSettle()
			peers := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return len(n.hosted) == 0 || slices.Contains(members, n) })
			for _, n := range peers {
				n.stopProcess(false)
				requireEqual("the error of RevokeMark", wal.RevokeMark(n.disk.runFiles), nil)
			}
			read := s.executeUnsharedWrite(group)
			s.stopAndSaveDisks(members, false)
			s.restartNodes(false, peers...)
			s.runFor(time.Second)
			for _, n := range peers {
				s.restartNodes(true, n)
				s.runFor(time.Second)
			}
			s.restoreWithoutReboot(old)
			s.requireRefusal(read)
			s.requireRollbackReport(group)
		})
	}
}
