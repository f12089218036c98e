package participant

import (
	"maps"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// This file answers a comparison of sales that omits lost rows; see reconcile.NewPartialOrderScan.

// partialStockVerification is the part of a stockVerification for message.PartialSalesQuery. Its maps are by coordinator.
type partialStockVerification struct {
	gaps  map[layout.GroupID]reconcile.Gaps
	units map[layout.GroupID]*reconcile.UnitCounts
	// scan is nil until they are complete.
	scan *reconcile.SalesScan
}

// partialChargeScan is for a coordinator's last message.PartialSalesQuery.
type partialChargeScan struct {
	*reconcile.SalesScan
	term uint64
}

func (p *Participant) reportLostRows(from message.Address, header commit.Header, gaps reconcile.Gaps) {
	p.sendReply(from, header.Term, 0, commit.RowsLost, gaps.Append(nil))
}

func (p *Participant) receivePartialQuery(from message.Address, reader *codec.Reader) {
	header, backupID, gaps := commit.ReadHeader(reader), reader.ReadUint(), reconcile.ReadGaps(reader)
	var units *reconcile.UnitCounts
	if p.group.Kind == layout.Inventory {
		units = reconcile.ReadUnitCounts(reader)
	}
	switch {
	case reader.Err() != nil || !p.isScannable(header):
	case units == nil:
		p.scanChargesPartially(from, header, gaps)
	default:
		if v := p.openStockVerification(from, header, backupID); v != nil {
			v.partial.gaps[header.Group], v.partial.units[header.Group] = gaps, units
			p.scanStockPartially(from, header, v)
		}
	}
}

func (p *Participant) scanChargesPartially(from message.Address, header commit.Header, gaps reconcile.Gaps) {
	scan := &p.getStreamView(header.Group).partialScan
	if scan.term != header.Term || !scan.Partial.Excluded.Equal(gaps) {
		var started *reconcile.SalesScan
		started = reconcile.NewChargeScan(p.layout, header.Group, header.Term, p.newScanReader(func() bool { return scan.SalesScan == started })).Exclude(gaps)
		*scan = partialChargeScan{started, header.Term}
	}
	switch scan.Resume(); {
	case !scan.IsFinished():
	case gaps.Covers(scan.Partial.Found):
		p.sendReply(from, header.Term, 0, commit.PartialPaymentDigest, scan.Digests.GetDigest(p.group.ID).Append(gaps.Append(nil)))
	default:
		p.reportLostRows(from, header, scan.Partial.Found)
	}
}

func (p *Participant) scanStockPartially(from message.Address, header commit.Header, v *stockVerification) {
	partial := &v.partial
	if len(partial.units) < len(p.layout.ListPeers(p.group.ID)) {
		return
	}
	if partial.scan == nil {
		partial.scan = p.newStockScan(v).Exclude(reconcile.Gaps{})
	}
	if partial.scan.Resume(); !partial.scan.IsFinished() {
		return
	}
	result := partial.scan.Partial
	for _, gaps := range partial.gaps {
		if !gaps.Covers(result.Found) {
			p.reportLostRows(from, header, result.Found)
			return
		}
	}
	p.finishStockVerification(from, header, result.GetUnits(p.group.ID).CoversOrders(maps.Values(partial.units)))
}
