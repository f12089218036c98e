package rollback

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// A checkout is on exactly the three given-up disks, and the other groups know it.
func TestRecoverQuorumAcceptsNoLossThatAnotherGroupKnows(t *testing.T) {
	runForEachGroup(t, func(s *sim.Scenario, group layout.GroupID) {
		members := s.CommitOnQuorum(group, "key")
		s.RunFor(time.Second)
		s.HasSeveralHistories = true
		holders, latest := members[:sim.QuorumSize], map[*sim.Node]sim.DiskImage{}
		for _, n := range holders {
			latest[n] = swapDisk(n, sim.NewDisk(n.Hosted).DiskImage, true)
		}
		s.HealFaults()
		for range 2 {
			s.RunRecoverQuorum(2*time.Second, holders...)
			requireRollbackReport(s, group)
			requireRefusal(s, s.NewRead(group))
			requireRefusal(s, s.NewKeyed(schema.Cancel, "key"))
			s.RestartNodes(true, s.Nodes...)
		}

		for _, n := range holders {
			swapDisk(n, latest[n], true)
			n.StartProcess()
			s.RunFor(2 * time.Second)
		}
		for _, n := range members[sim.QuorumSize:] {
			sim.RequireEqual("whether the status advises an empty disk for a member of the abandoned history", n.IsExcluded(), true)
		}
		s.RestartOnEmptyDisks(members[sim.QuorumSize:]...)
		s.RunUntil("a healthy cluster", (&timeline{Scenario: s}).isHealthy)
		s.AwaitOutcome(s.Send(s.NewKeyed(schema.Cancel, "key")), schema.OK)
		s.ExecuteCheckouts("after", 1)
	})
}

// giveUpMember reboots group, and continues it without its first member.
func giveUpMember(s *sim.Scenario, group layout.GroupID) {
	members := s.ListMembers(group)
	members[0].StopProcess(true)
	s.RestartNodes(true, members[1:]...)
	s.PostGiveUpDisks(members[0])
}
