package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// This file stops the writes of a cluster in which an earlier release has accepted a loss; see reconcile.PaymentScan.

const (
	digestQueryInterval = 20 * time.Millisecond
	// overdueVerificationTime is that after which the status reports a verification.
	overdueVerificationTime                     = 3 * time.Second
	verifyingProblem        control.ProblemKind = "verifying_payments"
)

// verification is a leader's comparison of its orders with its payment groups' charges.
type verification struct {
	// scan is nil until it starts, at startedAt.
	scan               *reconcile.PaymentScan
	startedAt, queryAt time.Time
	// isProposed is set with either result.
	isProposed bool
}

// getWriteRefusal returns the answer to every write that has no outcome yet, or schema.OK.
func (c *Coordinator) getWriteRefusal() schema.Code {
	switch {
	case c.state.NeedsSalvage:
		return schema.SalvageRequired
	case c.maintainer.Mode != schema.Serving:
		return schema.WritesStopped
	}
	return schema.OK
}

// awaitsVerification reports whether a lost charge or refund would give plan a wrong outcome.
func (c *Coordinator) awaitsVerification(plan *operation.Plan) bool {
	return !c.arePaymentsVerified && (len(plan.Authorization) > 0 || plan.Order != schema.OrderID{})
}

// verifyPayments has the result of Flush.
func (l *leader) verifyPayments(now time.Time) (wakeAt time.Time) {
	v := &l.verification
	if l.arePaymentsVerified || l.state.NeedsSalvage || v.isProposed || l.maintainer.Mode.IsInRestore() {
		return time.Time{}
	}
	if v.scan == nil {
		v.scan, v.startedAt = reconcile.NewOrderScan(l.layout, l.term, l.StartRead), now
	}
	isQueryDue := !now.Before(v.queryAt)
	if isQueryDue {
		v.queryAt = now.Add(digestQueryInterval)
		v.scan.Resume()
	}
	isComplete, isMatch := v.scan.IsFinished(), true
	for _, s := range l.streams {
		switch {
		case !s.IsPayment():
		case s.paymentDigest != nil:
			isMatch = isMatch && *s.paymentDigest == *v.scan.Digests.GetDigest(s.group)
		default:
			if isComplete = false; isQueryDue && s.IsOpen() {
				l.outbox.Send(l.tracker.GetLeader(s.group), commit.Header{Group: l.group.ID, Term: l.term}.NewPayload(message.PaymentDigestQuery, 0))
			}
		}
	}
	switch {
	case !isComplete:
		return v.queryAt
	case isMatch:
		v.isProposed = true
		l.proposer.Propose([]byte{command.PaymentsVerified})
	default:
		l.proposeSalvage()
	}
	return time.Time{}
}

func (l *leader) proposeSalvage() {
	if !l.state.NeedsSalvage {
		l.verification.isProposed = true
		l.proposer.Propose([]byte{command.SalvageRequired})
	}
}

// exchangeSalvage passes reconcile.State.NeedsSalvage on in either direction. It runs for each reply, so at least once per heartbeat.
func (s *outgoingStream) exchangeSalvage(now time.Time, participantNeedsSalvage bool) {
	if participantNeedsSalvage {
		s.leader.proposeSalvage()
	} else if s.leader.state.NeedsSalvage {
		s.AddItem(now, []byte{byte(commit.SalvageItem)})
	}
}

// addLosses takes the records of an earlier release. Only dump and backup read them, for salvage.
func (c *Coordinator) addLosses(losses []schema.AcceptedLoss) {
	c.losses = append(c.losses, losses...)
	c.state.NeedsSalvage = c.state.NeedsSalvage || len(losses) > 0
}

func (l *leader) appendVerificationProblem(problems []control.Problem) []control.Problem {
	v := &l.verification
	if v.scan == nil || v.isProposed || l.state.NeedsSalvage || l.now.Sub(v.startedAt) < overdueVerificationTime || len(problems) > 0 {
		return problems
	}
	return append(problems, control.Problem{Kind: verifyingProblem, Group: l.group.Name,
		Detail: "it compares all its orders with their charges, once, and refuses card checkouts and refunds until then. That needs a leader in each of its payment groups"})
}
