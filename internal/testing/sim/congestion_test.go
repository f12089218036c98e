package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// backlogBatchCount is the number of rounds that time out within the least resend timeout.
const backlogBatchCount = 7

// sendBacklog sends checkouts that each have their own batch, before a silent participant counts as unreachable.
func (s *scenario) sendBacklog() (checkouts []*request) {
	for i := range backlogBatchCount {
		checkouts = append(checkouts, s.send(s.newCheckout(fmt.Sprint(i), 1)))
		s.runFor(message.RoundTimeout + time.Millisecond)
	}
	return checkouts
}

func runScriptOnAllLayouts(t *testing.T, script func(s *scenario)) {
	t.Helper()
	runScriptOnSets(t, 1, script)
	runScriptOnSets(t, 2, script)
}

func isPaymentPrepare(m message.Message) bool {
	return m.To.Port == message.GetGroupPort(paymentGroup) && hasItem(m, commit.PrepareItem)
}

func TestSlowParticipantIsNotSentItsBacklogAgain(t *testing.T) {
	runScriptOnAllLayouts(t, func(s *scenario) {
		s.holdMessages(isPaymentPrepare)
		checkouts := s.sendBacklog()
		s.runFor(400 * time.Millisecond)
		const maxProbeCount = 9
		if len(s.held) > backlogBatchCount+maxProbeCount {
			failf("%d batches were sent %d times in all", backlogBatchCount, len(s.held))
		}
		if slices.ContainsFunc(s.held[1:], func(m message.Message) bool { return slices.Equal(m.Payload, s.held[0].Payload) }) {
			failf("the oldest of %d batches was sent again", backlogBatchCount)
		}
		s.releaseMessages()
		for _, checkout := range checkouts {
			s.awaitOutcome(checkout, schema.OK)
		}
		s.requireSold(backlogBatchCount)
	})
}

func TestAttemptBehindBacklogIsNotRepeated(t *testing.T) {
	runScriptOnSets(t, 1, func(s *scenario) {
		s.holdMessages(isPaymentPrepare)
		checkouts := s.sendBacklog()
		for _, m := range s.held[:backlogBatchCount] {
			s.runFor(2 * attemptTimeout / backlogBatchCount)
			(&packet{s.nodes[m.To.Node], m, s.now}).execute()
		}
		s.releaseMessages()
		first, last := s.awaitOutcome(checkouts[0], schema.OK), s.awaitOutcome(checkouts[backlogBatchCount-1], schema.OK)
		requireEqual("the number of attempts", last.Attempt.Sequence-first.Attempt.Sequence+1, backlogBatchCount)
	})
}

func TestOneProbeRecoversLostBacklog(t *testing.T) {
	for name, isLost := range map[string]func(message.Message) bool{"batches": isPaymentPrepare, "replies": isVote} {
		t.Run(name, func(t *testing.T) {
			runScriptOnAllLayouts(t, func(s *scenario) {
				s.holdMessages(isLost)
				checkouts := s.sendBacklog()
				s.runFor(10 * time.Millisecond)
				s.held, s.network.intercept = nil, nil
				s.runFor(80 * time.Millisecond)
				for _, checkout := range checkouts {
					requireEqual("whether "+checkout.String()+" is answered", checkout.answer != nil, true)
				}
				s.requireSold(backlogBatchCount)
			})
		})
	}
}

// Every burst arrives in reverse order, so the participant accepts only one batch of each.
func TestReorderedBacklogNeedsNoFurtherTimeout(t *testing.T) {
	runScriptOnSets(t, 1, func(s *scenario) {
		s.holdMessages(isPaymentPrepare)
		checkouts := s.sendBacklog()
		for range 2 * backlogBatchCount {
			slices.Reverse(s.held)
			s.releaseMessages()
			s.holdMessages(isPaymentPrepare)
			s.runFor(2 * time.Millisecond)
		}
		s.runFor(20 * time.Millisecond)
		for _, checkout := range checkouts {
			requireEqual("whether "+checkout.String()+" is answered", checkout.answer != nil, true)
		}
		s.releaseMessages()
		s.requireSold(backlogBatchCount)
	})
}

func TestIsolatedNodeRefusesNewRequestsUntilItReturns(t *testing.T) {
	runScenario(t, func(s *scenario) {
		minority := s.listMembers(orderGroup)[:2]
		submitRead := func(n *node) *gateway.Call {
			submission := &gateway.Submission{
				Calls: []gateway.Call{{Group: paymentGroup, Request: s.newRead(paymentGroup).Append(nil)}}, Timeout: gateway.DefaultTimeout, OnDone: func() {},
			}
			submission.Calls[0].Response.Code = schema.NotLeader // No call completes with this code.
			n.postEvent(message.GatewayPort, []*gateway.Submission{submission})
			return &submission.Calls[0]
		}
		s.splitNetwork(minority, s.listOtherNodes(minority), forever)
		for _, n := range minority {
			submitRead(n)
		}
		s.runFor(clientTimeout + 50*time.Millisecond)
		for _, expected := range []schema.Code{schema.Unavailable, schema.OK} {
			calls := []*gateway.Call{submitRead(minority[0]), submitRead(minority[1])}
			s.runFor(50 * time.Millisecond)
			for _, call := range calls {
				requireEqual("the code of a read", call.Response.Code, expected)
			}
			s.healFaults()
			s.runFor(150 * time.Millisecond)
		}
	})
}
