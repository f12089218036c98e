package election

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func readWithoutClientTimeout(s *sim.Scenario) schema.Code {
	isDone := false
	submission := &gateway.Submission{
		Calls: []gateway.Call{{Group: sim.OrderGroup, Request: s.NewRead(sim.OrderGroup).Append(nil)}}, Timeout: sim.ProgressTimeout, OnDone: func() { isDone = true },
	}
	s.Client.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
	s.RunUntil("an answer to a read", func() bool { return isDone })
	return submission.Calls[0].Response.Code
}

// requireLastingLeader requires a term of the order group in which it answers reads for stableDuration.
func requireLastingLeader(s *sim.Scenario) {
	const stableDuration, maxTermCount = 20 * time.Second, 4
	group := &s.Groups[sim.OrderGroup]
	firstTerm, term, termStart := group.Term, group.Term, s.Now
	for answeredAt := s.Now; answeredAt-termStart < stableDuration; {
		if code := readWithoutClientTimeout(s); code == schema.OK {
			answeredAt = s.Now
		} else if s.Now-answeredAt > sim.ProgressTimeout {
			sim.Failf("no progress: reads have failed since %v, the last with %v", answeredAt, code)
		}
		if group.Term != term {
			term, termStart = group.Term, s.Now
		}
		if term > firstTerm+maxTermCount {
			sim.Failf("no lasting leader: the term rose from %d to %d", firstTerm, term)
		}
	}
}

func TestUniformlySlowGroupElectsLastingLeader(t *testing.T) {
	slowdowns := map[string]func(*sim.Scenario){
		"disk":    func(s *sim.Scenario) { s.SyncDelay = time.Second },
		"cpu":     func(s *sim.Scenario) { s.ActorDelay = 300 * time.Millisecond },
		"network": func(s *sim.Scenario) { s.LinkDelay = 500 * time.Millisecond },
	}
	faults := map[string]func(*sim.Scenario, []*sim.Node){
		"kill":   func(_ *sim.Scenario, members []*sim.Node) { members[0].StopProcess(false) },
		"pause":  func(_ *sim.Scenario, members []*sim.Node) { members[0].BlockActors(sim.Forever) },
		"reboot": func(s *sim.Scenario, members []*sim.Node) { s.RestartNodes(true, members...) },
		"erase": func(s *sim.Scenario, members []*sim.Node) {
			members[0].StopProcess(true)
			members[0].DamageDisk(sim.Emptied, sim.Emptied)
			s.RestartNodes(true, members[:sim.QuorumSize]...)
		},
	}
	for slowdownName, slowDown := range slowdowns {
		for faultName, inject := range faults {
			t.Run(fmt.Sprint(slowdownName, " ", faultName), func(t *testing.T) {
				t.Parallel()
				sim.RunScenario(t, func(s *sim.Scenario) {
					normal := s.Config
					slowDown(s)
					inject(s, s.ListMembers(sim.OrderGroup))
					requireLastingLeader(s)
					s.Config = normal
				})
			})
		}
	}
}

func TestTickDoesNotEndCampaignThatStartedWithIt(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.RunFor(time.Second)
		// The leader does not know of this transfer, so it keeps appending. A candidate with a shorter log would rightly lose.
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) })
		s.RunFor(replication.TickInterval)
		candidate, term := s.ListFollowers(sim.OrderGroup)[0], s.Groups[sim.OrderGroup].Term
		candidate.BlockActors(2*replication.TickInterval, message.ReplicationPort)
		s.TransferLeadership(candidate)
		s.RunUntil("a new term", func() bool { return s.Groups[sim.OrderGroup].Term > term })
		sim.RequireEqual("the new leader's term", s.Groups[sim.OrderGroup].Term, term+1)
		s.ReleaseMessages()
	})
}
