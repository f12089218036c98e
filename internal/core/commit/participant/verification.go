package participant

import (
	"maps"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// This file answers the coordinators' search for a loss that an earlier release has accepted; see reconcile.SalesScan.

// stockVerification is an inventory leader's comparison of its stock with all orders. No coordinator sells or refunds until
// this group has applied command.StockVerified, so only a restore can change either side.
type stockVerification struct {
	backupID uint64
	// orderDigests is by coordinator. scan is nil until it is complete.
	orderDigests map[layout.GroupID]reconcile.CommitDigest
	scan         *reconcile.SalesScan
	partial      partialStockVerification
	// hasDifference keeps the weaker, partial comparison from overriding the other.
	isProposed, hasDifference bool
}

// isScannable reports whether the store has every commit of the coordinator's terms before that of header.
func (p *Participant) isScannable(header commit.Header) bool {
	s := p.prepares.peekSource(header.Group)
	return p.leader != nil && p.getRefusal() == schema.OK && !p.maintainer.Mode.IsInRestore() &&
		s.term == header.Term && s.isResolvedBefore(0, schema.AttemptID{Term: header.Term})
}

// newScanReader ends its scan with this leadership, or once isCurrent returns false.
func (p *Participant) newScanReader(isCurrent func() bool) reconcile.StartReadFunc {
	leader := p.leader
	return func(read func(state.Reader), done func(bool)) {
		p.store.StartRead(read, func(isComplete bool) {
			if p.leader == leader && isCurrent() {
				done(isComplete)
			}
		})
	}
}

// receiveDigestQuery starts a scan, and answers once that has finished.
func (p *Participant) receiveDigestQuery(from message.Address, reader *codec.Reader) {
	header := commit.ReadHeader(reader)
	if reader.Err() != nil || !p.isScannable(header) {
		return
	}
	view := p.getStreamView(header.Group)
	if view.scanTerm != header.Term {
		view.scanTerm = header.Term
		view.scan = reconcile.NewChargeScan(p.layout, header.Group, header.Term, p.newScanReader(func() bool { return view.scanTerm == header.Term }))
	}
	if view.scan.Resume(); view.scan.IsFinished() {
		p.sendReply(from, header.Term, 0, commit.PaymentDigest, view.scan.Digests.GetDigest(p.group.ID).Append(nil))
	} else if view.scan.HasFailed() {
		p.reportLostRows(from, header, reconcile.Gaps{})
	}
}

// receiveStockQuery starts a scan once every coordinator has asked, and answers once the result is final.
func (p *Participant) receiveStockQuery(from message.Address, reader *codec.Reader) {
	header, backupID, digest := commit.ReadHeader(reader), reader.ReadUint(), reconcile.ReadCommitDigest(reader)
	if reader.Err() != nil || !p.isScannable(header) {
		return
	}
	v := p.openStockVerification(from, header, backupID)
	if v == nil {
		return
	}
	if v.orderDigests[header.Group] = digest; len(v.orderDigests) == len(p.layout.ListPeers(p.group.ID)) {
		if v.scan == nil {
			v.scan = p.newStockScan(v)
		}
		v.scan.Resume()
	}
	switch {
	case v.scan != nil && v.scan.IsFinished():
		p.finishStockVerification(from, header, reconcile.IsStockConserved(*v.scan.Digests.GetDigest(p.group.ID), maps.Values(v.orderDigests)))
	case v.scan != nil && v.scan.HasFailed(), v.scan == nil && len(v.partial.units) > 0: // Every coordinator must then send a partial query.
		p.reportLostRows(from, header, reconcile.Gaps{})
	}
}

// openStockVerification returns nil if a query needs no further answer.
func (p *Participant) openStockVerification(from message.Address, header commit.Header, backupID uint64) *stockVerification {
	if p.isStockVerified {
		p.sendReply(from, header.Term, 0, commit.StockVerified, nil)
		return nil
	}
	if backupID != p.maintainer.BackupID {
		return nil
	}
	v := p.leader.stockVerification
	if v == nil || v.backupID != backupID {
		v = &stockVerification{backupID: backupID, orderDigests: map[layout.GroupID]reconcile.CommitDigest{}}
		v.partial.gaps, v.partial.units = map[layout.GroupID]reconcile.Gaps{}, map[layout.GroupID]*reconcile.UnitCounts{}
		p.leader.stockVerification = v
	}
	if v.isProposed {
		return nil
	}
	return v
}

func (p *Participant) newStockScan(v *stockVerification) *reconcile.SalesScan {
	return reconcile.NewStockScan(p.layout, decodeRow, p.newScanReader(func() bool { return p.leader.stockVerification == v }))
}

func (p *Participant) finishStockVerification(from message.Address, header commit.Header, isMatch bool) {
	if v := p.leader.stockVerification; isMatch && !v.hasDifference {
		v.isProposed = true
		p.leader.proposer.Propose([]byte{command.StockVerified})
	} else {
		v.hasDifference = true
		p.sendReply(from, header.Term, 0, commit.StockDiffers, nil)
	}
}
