package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// This file stops the writes of a cluster in which an earlier release has accepted a loss; see reconcile.SalesScan.

const (
	digestQueryInterval = 20 * time.Millisecond
	// overdueVerificationTime is that after which the status reports a verification.
	overdueVerificationTime                     = 3 * time.Second
	verifyingProblem        control.ProblemKind = "verifying_sales"
)

// verification is a leader's comparison of its orders with its participants' charges and stock.
type verification struct {
	// scan is nil until it starts, at startedAt.
	scan               *reconcile.SalesScan
	startedAt, queryAt time.Time
	// isProposed is set with either result.
	isProposed bool
	partial    partialVerification
}

// getWriteRefusal returns the answer to every write that has no outcome yet, or schema.OK.
func (c *Coordinator) getWriteRefusal() schema.Code {
	switch {
	case c.resharder.GetPhase() != reshard.Serving:
		return schema.NotLeader // The gateway asks again, here or at a successor.
	case c.state.NeedsSalvage:
		return schema.SalvageRequired
	case c.maintainer.Mode != schema.Serving:
		return schema.WritesStopped
	}
	return schema.OK
}

// awaitsVerification reports whether a lost sale or refund could give plan a wrong outcome, or plan could disturb a reconcile.NewStockScan.
func (c *Coordinator) awaitsVerification(plan *operation.Plan) bool {
	return !c.areSalesVerified && (len(plan.ListLines()) > 0 || plan.Order != schema.OrderID{})
}

// verifySales has the result of Flush.
func (l *leader) verifySales(now time.Time) (wakeAt time.Time) {
	v := &l.verification
	if l.areSalesVerified || l.state.NeedsSalvage || v.isProposed || l.maintainer.Mode.IsInRestore() {
		return time.Time{}
	}
	if v.scan == nil {
		v.scan, v.startedAt = reconcile.NewOrderScan(l.layout, l.term, l.StartRead), now
	}
	isQueryDue := !now.Before(v.queryAt)
	if isQueryDue {
		v.queryAt = now.Add(digestQueryInterval)
		v.scan.Resume()
		l.resumePartialScan(now)
	}
	isComplete, hasDifference := true, false
	for _, s := range l.streams {
		switch digest := *v.scan.Digests.GetDigest(s.group); {
		case s.paymentDigest != nil && v.scan.IsFinished():
			hasDifference = hasDifference || *s.paymentDigest != digest
		case s.isPartialDigestEqual != nil:
			hasDifference = hasDifference || !*s.isPartialDigestEqual
		case s.stockStatus != 0:
			hasDifference = hasDifference || s.stockStatus == commit.StockDiffers
		default:
			if isComplete = false; isQueryDue && s.IsOpen() {
				l.sendVerificationQuery(s, digest)
				l.sendPartialQuery(s)
			}
		}
	}
	switch {
	case hasDifference:
		l.proposeSalvage()
	case isComplete:
		v.isProposed = true
		l.proposer.Propose([]byte{command.SalesVerified})
	default:
		return v.queryAt
	}
	return time.Time{}
}

func (l *leader) sendVerificationQuery(s *outgoingStream, digest reconcile.CommitDigest) {
	switch header := (commit.Header{Group: l.group.ID, Term: l.term}); {
	case s.IsPayment() && s.paymentDigest == nil:
		l.outbox.Send(l.tracker.GetLeader(s.group), header.NewPayload(message.PaymentDigestQuery, 0))
	case !s.IsPayment() && l.verification.scan.IsFinished():
		l.outbox.Send(l.tracker.GetLeader(s.group), digest.Append(codec.AppendUint(header.NewPayload(message.StockQuery, 0), l.maintainer.BackupID)))
	}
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
		Detail: "it compares all its orders with their charges and the stock, once, and refuses checkouts, refunds and adjustments until then. That needs a leader in every group"})
}
