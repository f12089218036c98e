package coordinator

import "time"

// DecisionFailpoint is the fault-injection event that stops decisions before they are proposed, or before they are delivered.
// It also suspends the timeouts of attempts and transactions.
type DecisionFailpoint struct{ Decisions, Delivery bool }

func (f DecisionFailpoint) isActive() bool { return f.Decisions || f.Delivery }

// observeFailpoint continues what the new DecisionFailpoint no longer stops.
func (l *leader) observeFailpoint(now time.Time) {
	l.scheduler.IsExpiryPaused = l.failpoint.isActive()
	l.attempts.RestartTimeouts(now)
	if !l.failpoint.Delivery {
		for _, a := range l.heldDeliveries {
			l.deliverDecision(now, a)
		}
		l.heldDeliveries = nil
	}
	l.proposeHeldDecisions()
}
