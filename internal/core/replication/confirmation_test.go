package replication

import (
	"testing"

	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A confirmation beyond the log would cover old disks. A recovery term beyond the replica's own, as in a pre-vote after a
// term gap, would make each of its leaders step down until the elections have crossed that gap.
func TestMergeConfirmationTakesOnlyReachedTerms(t *testing.T) {
	const lastEntryTerm, ownTerm = 5, 7
	type terms struct{ recovery, reconciled, confirmed uint64 }
	for name, test := range map[string]struct {
		isAwaitingTarget   bool
		received, expected terms
	}{
		"reached terms":                 {received: terms{ownTerm, lastEntryTerm, lastEntryTerm}, expected: terms{ownTerm, lastEntryTerm, lastEntryTerm}},
		"later recovery":                {received: terms{ownTerm + 1, lastEntryTerm, lastEntryTerm}},
		"reconciliation beyond the log": {received: terms{3, lastEntryTerm + 1, 4}, expected: terms{recovery: 3}},
		"confirmation beyond the log":   {received: terms{3, 4, lastEntryTerm + 1}, expected: terms{recovery: 3}},
		"no target yet":                 {isAwaitingTarget: true, received: terms{3, 4, 4}},
	} {
		g := newGroupAt(ownTerm, raftlog.Position{Term: lastEntryTerm, Index: 1})
		if !test.isAwaitingTarget {
			g.node = &raft.RawNode{}
		}
		g.mergeConfirmation(&trailer{recoveryTerm: test.received.recovery, reconciledTerm: test.received.reconciled, confirmedTerm: test.received.confirmed})
		if actual := (terms{g.log.state.RecoveryTerm, g.confirmation.reconciledTerm, g.log.state.ConfirmedTerm}); actual != test.expected {
			t.Errorf("%s: the terms are %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func newGroupAt(term uint64, last raftlog.Position) *raftGroup {
	g := &raftGroup{Group: &layout.Group{}, host: &Host{}, replica: &Replica{}}
	g.log.state.Term, g.log.base = term, last
	return g
}
