package sim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (s *scenario) readWithoutClientTimeout() schema.Code {
	isDone := false
	submission := &gateway.Submission{
		Calls: []gateway.Call{{Group: orderGroup, Request: s.newRead(orderGroup).Append(nil)}}, Timeout: progressTimeout, OnDone: func() { isDone = true },
	}
	s.client.postEvent(message.GatewayPort, []*gateway.Submission{submission})
	s.runUntil("an answer to a read", func() bool { return isDone })
	return submission.Calls[0].Response.Code
}

// requireLastingLeader requires a term of the order group in which it answers reads for stableDuration.
func (s *scenario) requireLastingLeader() {
	const stableDuration, maxTermCount = 20 * time.Second, 4
	group := &s.groups[orderGroup]
	firstTerm, term, termStart := group.term, group.term, s.now
	for answeredAt := s.now; answeredAt-termStart < stableDuration; {
		if code := s.readWithoutClientTimeout(); code == schema.OK {
			answeredAt = s.now
		} else if s.now-answeredAt > progressTimeout {
			failf("no progress: reads have failed since %v, the last with %v", answeredAt, code)
		}
		if group.term != term {
			term, termStart = group.term, s.now
		}
		if term > firstTerm+maxTermCount {
			failf("no lasting leader: the term rose from %d to %d", firstTerm, term)
		}
	}
}

func TestUniformlySlowGroupElectsLastingLeader(t *testing.T) {
	slowdowns := map[string]func(*scenario){
		"disk":    func(s *scenario) { s.syncDelay = time.Second },
		"cpu":     func(s *scenario) { s.actorDelay = 300 * time.Millisecond },
		"network": func(s *scenario) { s.linkDelay = 500 * time.Millisecond },
	}
	faults := map[string]func(*scenario, []*node){
		"kill":   func(_ *scenario, members []*node) { members[0].stopProcess(false) },
		"pause":  func(_ *scenario, members []*node) { members[0].blockActors(forever) },
		"reboot": func(s *scenario, members []*node) { s.restartNodes(true, members...) },
		"erase": func(s *scenario, members []*node) {
			members[0].stopProcess(true)
			members[0].damageDisk(emptied, emptied)
			s.restartNodes(true, members[:quorumSize]...)
		},
	}
	for slowdownName, slowDown := range slowdowns {
		for faultName, inject := range faults {
			t.Run(fmt.Sprint(slowdownName, " ", faultName), func(t *testing.T) {
				t.Parallel()
				runScenario(t, func(s *scenario) {
					normal := s.config
					slowDown(s)
					inject(s, s.listMembers(orderGroup))
					s.requireLastingLeader()
					s.config = normal
				})
			})
		}
	}
}

func TestTickDoesNotEndCampaignThatStartedWithIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.runFor(time.Second)
		candidate, term := s.listFollowers(orderGroup)[0], s.groups[orderGroup].term
		candidate.blockActors(2*replication.TickInterval, message.ReplicationPort)
		s.transferLeadership(candidate)
		s.runUntil("a new term", func() bool { return s.groups[orderGroup].term > term })
		requireEqual("the new leader's term", s.groups[orderGroup].term, term+1)
	})
}
