package recovery

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func emptyAllDisks(s *sim.Scenario) {
	empty := s.CopyCluster()
	for i := range empty {
		empty[i].History = sim.NewGroupHistory()
		for n := range empty[i].Images {
			empty[i].Images[n] = sim.NewDisk(n.Hosted).DiskImage
		}
	}
	s.RestoreGroups(empty...)
}

func createGroup(group layout.GroupID, firstCommand []byte, members []*sim.Node) {
	for _, n := range members {
		n.PostEvent(message.ReplicationPort, replication.CreateGroup{Group: group, FirstCommand: firstCommand})
	}
}

func TestGroupNeedsItsCreationOnThreeMembers(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		emptyAllDisks(s)
		members := s.ListMembers(sim.PaymentGroup)
		for count, expected := range []string{"no member has data", "on three members", "on three members"} {
			createGroup(sim.PaymentGroup, nil, members[:count])
			s.RunFor(2 * time.Second)
			s.RequireWaitingFor(sim.PaymentGroup, expected)
			sim.RequireEqual("whether a member without the creation is empty", members[count].GetStatus(sim.PaymentGroup).IsEmpty, true)
		}
		createGroup(sim.PaymentGroup, nil, members[:3])
		s.RunUntil("five voting members", func() bool { return !slices.ContainsFunc(members, (*sim.Node).IsRecovering) })
	})
}

// Two members of each group never get the creation, and any member can reboot after each one.
func TestFirstCommandSurvivesInterruptedCreation(t *testing.T) {
	reservation := (&schema.Maintenance{Action: schema.ReserveRestore}).Append([]byte{command.Maintenance})
	sim.RunScript(t, func(s *sim.Scenario) {
		for range 10 {
			emptyAllDisks(s)
			for _, group := range sim.ScenarioGroups {
				members := s.ListMembers(group)
				s.Random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
				for slices.ContainsFunc(members[:3], func(n *sim.Node) bool { return n.GetStatus(group).IsEmpty }) {
					createGroup(group, reservation, []*sim.Node{sim.DrawElement(s.Random, members[:3]...)})
					s.RunFor(s.DrawDuration(sim.DrawElement(s.Random, 2*time.Millisecond, 200*time.Millisecond)))
					s.RestartNodes(true, sim.DrawElement(s.Random, members...))
				}
			}
			for _, group := range sim.ScenarioGroups {
				state := s.Maintain(group, schema.Maintenance{Action: schema.GetState})
				sim.RequireEqual("the mode", state.Mode, schema.Reserved)
				sim.RequireEqual("the number of mode changes", state.ModeVersion, 1)
			}
		}
	})
}

// The voters are the two members without the creation, and only the leader has its first entry.
func TestNewGroupRecoversFromRebootOfItsFirstLeader(t *testing.T) {
	reservation := (&schema.Maintenance{Action: schema.ReserveRestore}).Append([]byte{command.Maintenance})
	sim.RunScript(t, func(s *sim.Scenario) {
		emptyAllDisks(s)
		members := s.ListMembers(sim.PaymentGroup)
		s.HoldMessages(func(m message.Message) bool {
			isForOtherFounder := m.To.Node == members[1].ID || m.To.Node == members[2].ID
			return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgApp) || isForOtherFounder && sim.HasType(m, message.RecoveryReport)
		})
		for _, group := range sim.ScenarioGroups {
			createGroup(group, reservation, s.ListMembers(group)[:3])
		}
		s.RunUntil("the first entry of a leader", func() bool { return members[0].Process.Logs[sim.PaymentGroup].LastIndex > 1 })
		s.RunFor(20 * time.Millisecond) // The leader syncs that entry.
		s.RestartNodes(true, members...)
		s.HealFaults()
		sim.RequireEqual("the mode", s.Maintain(sim.PaymentGroup, schema.Maintenance{Action: schema.GetState}).Mode, schema.Reserved)
	})
}
