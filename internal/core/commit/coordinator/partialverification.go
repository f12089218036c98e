package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// This file completes a verification that needs rows which no replica has; see reconcile.NewPartialOrderScan.

const (
	// partialVerificationDelay lets a repair, or another leader with intact rows, complete the stricter comparison first.
	partialVerificationDelay = 10 * time.Second
	// damageReportTimeout without a failed read restarts that delay.
	damageReportTimeout = time.Second
)

// partialVerification runs beside the ordinary one, and each participant's first result counts.
type partialVerification struct {
	// A scan of this group or a participant has met damage from firstDamageAt to lastDamageAt.
	firstDamageAt, lastDamageAt time.Time
	gaps                        reconcile.Gaps
	// scan is nil until the delay has passed.
	scan *reconcile.SalesScan
}

func (v *partialVerification) observeDamage(now time.Time, gaps reconcile.Gaps) {
	if now.Sub(v.lastDamageAt) > damageReportTimeout {
		v.firstDamageAt = now
	}
	v.lastDamageAt, v.gaps = now, v.gaps.Merge(gaps)
}

// isReady reports whether scan has a valid result for gaps.
func (v *partialVerification) isReady() bool {
	return v.scan != nil && v.scan.IsFinished() && v.scan.Partial.Excluded.Equal(v.gaps) && v.gaps.Covers(v.scan.Partial.Found)
}

// resumePartialScan repeats the scan whenever it has ended with more gaps than it has excluded.
func (l *leader) resumePartialScan(now time.Time) {
	v := &l.verification.partial
	if l.verification.scan.HasFailed() {
		v.observeDamage(now, reconcile.Gaps{})
	}
	if v.scan != nil && v.scan.IsFinished() && !v.isReady() {
		v.gaps = v.gaps.Merge(v.scan.Partial.Found)
		v.scan = reconcile.NewPartialOrderScan(l.layout, l.term, v.gaps, l.StartRead)
	} else if v.scan == nil && v.lastDamageAt.Sub(v.firstDamageAt) >= partialVerificationDelay {
		v.scan = reconcile.NewPartialOrderScan(l.layout, l.term, v.gaps, l.StartRead)
	}
	if v.scan != nil {
		v.scan.Resume()
	}
}

// sendPartialQuery needs no cluster version, because an upgrade is finalized only after it serves. The previous release ignores the message.
func (l *leader) sendPartialQuery(s *outgoingStream) {
	v := &l.verification.partial
	if !v.isReady() {
		return
	}
	payload := commit.Header{Group: l.group.ID, Term: l.term}.NewPayload(message.PartialSalesQuery, 0)
	if payload = v.gaps.Append(codec.AppendUint(payload, l.maintainer.BackupID)); !s.IsPayment() {
		payload = v.scan.Partial.GetUnits(s.group).Append(payload)
	}
	l.outbox.Send(l.tracker.GetLeader(s.group), payload)
}

// receivePartialReply takes commit.RowsLost and commit.PartialPaymentDigest.
func (s *outgoingStream) receivePartialReply(now time.Time, status commit.Status, reader *codec.Reader) {
	v, gaps := &s.leader.verification.partial, reconcile.ReadGaps(reader)
	if status == commit.RowsLost {
		if reader.Err() == nil {
			v.observeDamage(now, gaps)
		}
	} else if digest := reconcile.ReadCommitDigest(reader); reader.Err() == nil && v.isReady() && gaps.Equal(v.gaps) {
		s.isPartialDigestEqual = new(digest == *v.scan.Digests.GetDigest(s.group))
	}
}
