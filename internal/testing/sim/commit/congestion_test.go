package commit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// backlogBatchCount is the number of rounds that time out within the least resend timeout.
const backlogBatchCount = 7

// sendBacklog sends checkouts that each have their own batch, before a silent participant counts as unreachable.
func sendBacklog(s *sim.Scenario) (checkouts []*sim.ClientRequest) {
	for i := range backlogBatchCount {
		checkouts = append(checkouts, s.Send(s.NewCheckout(fmt.Sprint(i), 1)))
		s.RunFor(message.RoundTimeout + time.Millisecond)
	}
	return checkouts
}

func runScriptOnAllLayouts(t *testing.T, script func(s *sim.Scenario)) {
	t.Helper()
	sim.RunScriptOnSets(t, 1, script)
	sim.RunScriptOnSets(t, 2, script)
}

func isPaymentPrepare(m message.Message) bool {
	return m.To.Port == message.GetGroupPort(sim.PaymentGroup) && sim.HasItem(m, commit.PrepareItem)
}

func TestSlowParticipantIsNotSentItsBacklogAgain(t *testing.T) {
	runScriptOnAllLayouts(t, func(s *sim.Scenario) {
		s.HoldMessages(func(m message.Message) bool { // A batch that overtook the held ones would show their loss.
			messageType, _ := m.Open()
			return isPaymentPrepare(m) || len(s.Held) > 0 && messageType == message.StreamBatch && m.To == s.Held[0].To
		})
		checkouts := sendBacklog(s)
		s.RunFor(400 * time.Millisecond)
		const maxProbeCount = 9
		if len(s.Held) > backlogBatchCount+maxProbeCount {
			sim.Failf("%d batches were sent %d times in all", backlogBatchCount, len(s.Held))
		}
		if slices.ContainsFunc(s.Held[1:], func(m message.Message) bool { return slices.Equal(m.Payload, s.Held[0].Payload) }) {
			sim.Failf("the oldest of %d batches was sent again", backlogBatchCount)
		}
		s.ReleaseMessages()
		for _, checkout := range checkouts {
			s.AwaitOutcome(checkout, schema.OK)
		}
		s.RequireSold(backlogBatchCount)
	})
}

func TestAttemptBehindBacklogIsNotRepeated(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		s.HoldMessages(isPaymentPrepare)
		checkouts := sendBacklog(s)
		for _, m := range s.Held[:backlogBatchCount] {
			s.RunFor(2 * sim.AttemptTimeout / backlogBatchCount)
			s.NewPacket(m).Execute()
		}
		s.ReleaseMessages()
		first, last := s.AwaitOutcome(checkouts[0], schema.OK), s.AwaitOutcome(checkouts[backlogBatchCount-1], schema.OK)
		sim.RequireEqual("the number of attempts", last.Attempt.Sequence-first.Attempt.Sequence+1, backlogBatchCount)
	})
}

func TestOneProbeRecoversLostBacklog(t *testing.T) {
	for name, isLost := range map[string]func(message.Message) bool{"batches": isPaymentPrepare, "replies": sim.IsVote} {
		t.Run(name, func(t *testing.T) {
			runScriptOnAllLayouts(t, func(s *sim.Scenario) {
				s.HoldMessages(isLost)
				checkouts := sendBacklog(s)
				s.RunFor(10 * time.Millisecond)
				s.Held, s.Network.Intercept = nil, nil
				s.RunFor(80 * time.Millisecond)
				for _, checkout := range checkouts {
					sim.RequireEqual("whether "+checkout.String()+" is answered", checkout.Answer != nil, true)
				}
				s.RequireSold(backlogBatchCount)
			})
		})
	}
}

// Every burst arrives in reverse order, so the participant accepts only one batch of each.
func TestReorderedBacklogNeedsNoFurtherTimeout(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		s.HoldMessages(isPaymentPrepare)
		checkouts := sendBacklog(s)
		for range 2 * backlogBatchCount {
			slices.Reverse(s.Held)
			s.ReleaseMessages()
			s.HoldMessages(isPaymentPrepare)
			s.RunFor(2 * time.Millisecond)
		}
		s.RunFor(20 * time.Millisecond)
		for _, checkout := range checkouts {
			sim.RequireEqual("whether "+checkout.String()+" is answered", checkout.Answer != nil, true)
		}
		s.ReleaseMessages()
		s.RequireSold(backlogBatchCount)
	})
}

func TestIsolatedNodeRefusesNewRequestsUntilItReturns(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		minority := s.ListMembers(sim.OrderGroup)[:2]
		submitRead := func(n *sim.Node) *gateway.Call {
			submission := &gateway.Submission{
				Calls: []gateway.Call{{Group: sim.PaymentGroup, Request: s.NewRead(sim.PaymentGroup).Append(nil)}}, Timeout: gateway.DefaultTimeout, OnDone: func() {},
			}
			submission.Calls[0].Response.Code = schema.NotLeader // No call completes with this code.
			n.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
			return &submission.Calls[0]
		}
		s.SplitNetwork(minority, s.ListOtherNodes(minority), sim.Forever)
		for _, n := range minority {
			submitRead(n)
		}
		s.RunFor(sim.ClientTimeout + 50*time.Millisecond)
		for _, expected := range []schema.Code{schema.Unavailable, schema.OK} {
			calls := []*gateway.Call{submitRead(minority[0]), submitRead(minority[1])}
			s.RunFor(50 * time.Millisecond)
			for _, call := range calls {
				sim.RequireEqual("the code of a read", call.Response.Code, expected)
			}
			s.HealFaults()
			s.RunFor(150 * time.Millisecond)
		}
	})
}
