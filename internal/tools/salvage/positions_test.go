package salvage

import (
	"errors"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

// A rolled-back participant that is started raises the terms of its streams, although it never serves.
func TestTermOfStreamIsNoEvidenceOfTransfer(t *testing.T) {
	const laterTerm = 8
	for name, test := range map[string]struct {
		editWrite  func(*write)
		editDump   func(*groupState, *dump.Group)
		balance    int64
		correction Kind
	}{
		"first release": {func(w *write) { w.isLegacy, w.attempt.Sequence = true, uint64(w.request.Amount) }, func(*groupState, *dump.Group) {}, 551, TransferApplied},
		"damaged transfers": {func(*write) {}, func(g *groupState, replica *dump.Group) {
			g.items[schema.TransferSection], replica.DamagedSections = nil, []schema.Section{schema.TransferSection}
		}, 551, TransferApplied},
		"started by the second release": {func(w *write) { w.isLegacy = true }, func(_ *groupState, replica *dump.Group) {
			for i := range replica.Streams {
				replica.Streams[i].LastUnrecordedTransfer = schema.AttemptID{Term: laterTerm, Sequence: commit.UnknownSequence}
			}
		}, 51, UnverifiedTransfer},
	} {
		t.Run(name, func(t *testing.T) {
			h := newShop()
			test.editWrite(h.transfer(schema.Deposit, "alice", "kept", 1))
			payments := h.dumpKinds(t, func(g *groupState, replica *dump.Group) {
				for i := range replica.Streams {
					replica.Streams[i].Term = laterTerm
				}
				test.editDump(g, replica)
			}, layout.Payment)
			test.editWrite(h.transfer(schema.Deposit, "alice", "lost", 500))
			r := requireSalvage(t, payments, h.dumpKinds(t, nil, layout.Order, layout.Inventory))
			r.requireQuantities(t, 100, test.balance)
			if listed := r.corrections[test.correction]; len(listed) == 0 || listed[len(listed)-1].Key != "lost" {
				t.Errorf("the report has %v, expected the key lost under %s", r.corrections, test.correction)
			}
		})
	}
}

func TestCopyIsRedundantOnlyWithProof(t *testing.T) {
	for name, editHistory := range map[string]func(*dump.Group){
		"chain starts at the checkpoint": func(replica *dump.Group) {
			replica.History.Chain = []replication.HistoryPoint{replica.History.Last}
		},
		"no history IDs": func(replica *dump.Group) {
			last := replication.HistoryPoint{Index: replica.History.Last.Index, Term: 1}
			replica.History = replication.ReplayedHistory{Chain: []replication.HistoryPoint{{Term: 1}}, Last: last, Committed: last}
		},
	} {
		t.Run(name, func(t *testing.T) {
			edit := func(_ *groupState, replica *dump.Group) {
				editHistory(replica)
				replica.LastWrite = replica.History.FindPoint(replica.LastWrite.Index)
			}
			shared := newShop()
			first, second := shared.fork(1), shared.fork(2)
			first.sell("alice", "first", "tent", 1)
			second.sell("alice", "second", "tent", 2)
			lagging := second.dumpKinds(t, edit, allKinds...)
			second.sell("alice", "third", "tent", 4)
			latest := second.dumpKinds(t, edit, allKinds...)
			requireSalvage(t, lagging, latest).requireQuantities(t, 94, 44)
			if _, err := runSalvage(t, Options{Sources: []string{first.dumpKinds(t, edit, allKinds...), latest}}); !errors.Is(err, ErrTwoHistories) {
				t.Errorf("salvage returned the error %v, expected %v", err, ErrTwoHistories)
			}
		})
	}
}

func TestPatchAfterBarrierWinsOverBackupThatEndedLater(t *testing.T) {
	h := newShop()
	h.backupEntryCount = 5
	older := h.dumpKinds(t, nil, allKinds...)
	h.patchPrice("tent", 10)
	backup := h.writeBackup(t, len(h.writes))
	h.patchPrice("tent", 99)
	for source, expected := range map[string]int64{older: 10, h.dumpKinds(t, nil, allKinds...): 99} {
		if price := requireSalvage(t, backup, source).rows["tent"].Price; price != expected {
			t.Errorf("the price is %d, expected %d", price, expected)
		}
	}
}

func TestRecordsWithOneIDAreTwoHistories(t *testing.T) {
	var sources []string
	for i, key := range []string{"first", "second"} {
		h := newShop()
		h.sell("alice", key, "tent", int64(1+i))
		sources = append(sources, h.dumpKinds(t, func(_ *groupState, replica *dump.Group) {
			replica.History.Chain, replica.History.Last.ID, replica.LastWrite.ID = []replication.HistoryPoint{{Term: 1}}, 0, 0
		}, allKinds...))
	}
	requireError(t, Options{Sources: sources}, ErrTwoHistories.Error())
	r, err := runSalvage(t, Options{Sources: sources, PreferredSources: sources[1:]})
	requireNoError(t, err)
	r.requireQuantities(t, 98, 48)
	r.requireKeys(t, RecordVoided, "first")
}

// A follower that had none of its history's own writes is a part of both histories.
func TestLaggingReplicaDoesNotPreferTheOtherHistory(t *testing.T) {
	shared := newShop()
	shared.sell("alice", "shared", "tent", 1)
	first, second := shared.fork(1), shared.fork(2)
	first.sell("alice", "first", "tent", 2)
	second.sell("alice", "second", "tent", 4)
	preferred := []string{first.dumpKinds(t, nil, allKinds...), shared.dumpKinds(t, nil, allKinds...)}
	r, err := runSalvage(t, Options{Sources: append(preferred[:2:2], second.dumpKinds(t, nil, allKinds...)), PreferredSources: preferred})
	requireNoError(t, err)
	r.requireQuantities(t, 97, 47)
}

// A killed replica may not have stored that its last entries are committed.
func TestTailOfMajorityOrOfPreferredCopyIsNotOverwritten(t *testing.T) {
	shared := newShop()
	first, second := shared.fork(1), shared.fork(2)
	first.sell("alice", "first", "tent", 2)
	second.sell("alice", "second", "tent", 4)
	sources := []string{second.dumpKinds(t, nil, layout.Order), shared.dumpKinds(t, nil, layout.Inventory, layout.Payment)}
	for _, first.nodeName = range []string{"n1", "n2", "n3"} {
		sources = append(sources, first.dumpKinds(t, func(_ *groupState, replica *dump.Group) {
			replica.History.Committed = shared.getPoint(uint64(len(shared.writes)))
		}, layout.Order))
	}
	requireSalvage(t, sources[:4]...).requireQuantities(t, 96, 46)
	requireError(t, Options{Sources: sources}, ErrTwoHistories.Error())
	r, err := runSalvage(t, Options{Sources: sources[:3], PreferredSources: sources[2:3]})
	requireNoError(t, err)
	r.requireQuantities(t, 98, 48)
}
