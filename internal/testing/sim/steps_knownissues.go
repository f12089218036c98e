package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func LogKnownIssue(t *testing.T, isShown bool, symptom string) {
	t.Helper()
	if isShown {
		t.Logf("expected failure: %s", symptom)
	} else {
		t.Log("the bug did not show; remove the test if it is fixed")
	}
}

// TolerateWaitForTrustDisk requires that a checkout commits, by itself or after trust-disk ends the order group's expectedWait.
func (s *Scenario) TolerateWaitForTrustDisk(t *testing.T, expectedWait string) {
	t.Helper()
	s.HealFaults()
	s.RunFor(40 * time.Second) // Longer than every timeout of a recovery.
	checkout := s.Send(s.NewCheckout("after", 1))
	s.RunFor(time.Second)
	isWaiting := checkout.Answer == nil
	if isWaiting {
		s.RequireWaitingFor(OrderGroup, expectedWait)
		for _, n := range s.ListMembers(OrderGroup) {
			for _, group := range n.Hosted {
				n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: group.ID})
			}
		}
		s.RunFor(5 * time.Second)
		checkout = s.Send(s.NewCheckout("after", 1))
	}
	s.AwaitOutcome(checkout, schema.OK)
	LogKnownIssue(t, isWaiting, "the checkout committed only after trust-disk")
}
