package coordinator

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values, recorder := golden.Values{}, new(golden.Recorder)
	groups := layout.New([]layout.Group{
		{ID: 0, Kind: layout.Inventory, EndSlot: layout.SlotCount}, {ID: 1, Kind: layout.Payment, EndSlot: layout.SlotCount}, {ID: 2, EndSlot: layout.SlotCount},
	}, 1)
	c := &Coordinator{group: &groups.Groups[2], outbox: recorder.NewOutbox(), tracker: leaders.NewTracker(groups, recorder.NewOutbox())}
	c.maintainer = commit.NewMaintainer(c.group, nil)
	c.maintainer.BackupID = 12
	l := &leader{Coordinator: c, term: 11}
	l.verification.scan = new(reconcile.SalesScan)
	newStream := func(group layout.GroupID) *outgoingStream {
		return &outgoingStream{leader: l, group: group, Stream: twophase.NewStream(twophase.StreamOptions{Participant: &groups.Groups[group]})}
	}
	l.sendVerificationQuery(newStream(0), reconcile.CommitDigest{Count: 13, Checksum: 14})
	recorder.AddPayload(values, "StockQuery")
	l.sendVerificationQuery(newStream(1), reconcile.CommitDigest{})
	recorder.AddPayload(values, "PaymentDigestQuery")
	partial := &l.verification.partial
	partial.gaps = *golden.ListSamples[reconcile.Gaps]()[0]
	partial.gaps = partial.gaps.Merge(reconcile.Gaps{})
	partial.scan = new(reconcile.SalesScan).Exclude(partial.gaps)
	l.sendPartialQuery(newStream(1))
	recorder.AddPayload(values, "PartialSalesQuery")
	for _, comparison := range golden.ListSamples[reconcile.Comparison]() {
		s := newStream(1)
		s.positions.latest = replication.HistoryPoint{Index: 13, ID: 14, Term: 15}
		s.sendComparison(message.Address{}, *comparison)
		recorder.AddPayload(values, "StreamComparison")
	}
	golden.Require(t, "coordinator", values)
}
