package replication

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

type discardingSender struct{}

func (discardingSender) Send(message.Message) {}

// The last report of a round can follow an election that the new leader's own report precedes.
func TestReportsFromBothSidesOfAnElectionGiveNoRecoveryTerm(t *testing.T) {
	const oldTerm = 3
	for lastReportTerm, expected := range map[uint64]uint64{oldTerm: oldTerm, oldTerm + 1: 0} {
		h := newTestHost()
		h.Outbox.Sender, h.FormatNodes = discardingSender{}, func([]layout.NodeID) string { return "" }
		g := &raftGroup{replica: new(Replica), Group: new(layout.Group), host: h, recovery: new(recovery)}
		g.set = h.joinReplicaSet(g)
		for i, term := range []uint64{oldTerm, oldTerm, oldTerm, oldTerm, oldTerm, oldTerm, oldTerm, lastReportTerm} {
			member := 1 + i%(layout.ReplicaCount-1)
			g.recovery.reports[member], g.recovery.incarnations[member] = &recoveryReport{term: term, last: position{term, 10 * term}}, 1
			g.adoptReports()
		}
		if actual := g.log.hardState.RecoveryTerm; actual != expected {
			t.Errorf("the last report has term %d and the recovery term is %d, expected %d", lastReportTerm, actual, expected)
		}
	}
}
