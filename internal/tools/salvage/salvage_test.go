package salvage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

var allKinds = []layout.Kind{layout.Order, layout.Inventory, layout.Payment}

func newShop() *history {
	h := &history{clusterID: "cluster"}
	h.createSKU("tent", 100)
	h.createAccount("alice", 50)
	return h
}

func (r *result) requireQuantities(t *testing.T, stock, balance int64) {
	t.Helper()
	if r.rows["tent"].Quantity != stock || r.rows["alice"].Quantity != balance {
		t.Errorf("the stock is %d and the balance %d, expected %d and %d", r.rows["tent"].Quantity, r.rows["alice"].Quantity, stock, balance)
	}
}

func (r *result) requireKeys(t *testing.T, kind Kind, expected ...string) {
	t.Helper()
	var keys []string
	for _, c := range r.corrections[kind] {
		keys = append(keys, c.Key)
	}
	if slices.Sort(keys); !slices.Equal(keys, expected) {
		t.Errorf("the report lists the keys %q under %s, expected %q: %v", keys, kind, expected, r.corrections)
	}
}

func requireError(t *testing.T, options Options, expected string) {
	t.Helper()
	if _, err := runSalvage(t, options); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("salvage returned the error %v, expected one with %q", err, expected)
	}
}

func TestTwoHistoriesNeedChoice(t *testing.T) {
	for name, diverge := range map[string]func(h *history, amount int64){
		"sales":   func(h *history, amount int64) { h.sell("alice", "key", "tent", amount) },
		"patches": func(h *history, amount int64) { h.patchPrice("tent", amount) },
	} {
		t.Run(name, func(t *testing.T) {
			shared := newShop()
			first, second := shared.fork(1), shared.fork(2)
			diverge(first, 2)
			diverge(second, 3)
			sources := []string{first.dumpKinds(t, nil, allKinds...), second.dumpKinds(t, nil, allKinds...), shared.dumpKinds(t, nil, allKinds...)}
			// The third source is a part of both histories.
			for _, preferred := range [][]string{nil, sources[:2], sources[2:]} {
				if _, err := runSalvage(t, Options{Sources: sources, PreferredSources: preferred}); !errors.Is(err, ErrTwoHistories) {
					t.Errorf("salvage with --prefer %q returned the error %v, expected %v", preferred, err, ErrTwoHistories)
				}
			}
			for i, amount := range []int64{2, 3} {
				r, err := runSalvage(t, Options{Sources: sources, PreferredSources: sources[i : i+1]})
				requireNoError(t, err)
				if name == "sales" {
					r.requireQuantities(t, 100-amount, 50-amount)
				} else if r.rows["tent"].Price != amount || len(r.corrections[AttributesChosen]) != 1 {
					t.Errorf("the price is %d with the corrections %v, expected %d and one %s", r.rows["tent"].Price, r.corrections, amount, AttributesChosen)
				}
				if r.manifest.MaxTerm < 3 {
					t.Errorf("max_term is %d, which lets new orders repeat the IDs of term 3", r.manifest.MaxTerm)
				}
			}
		})
	}
}

// A rolled-back group elects a leader before it learns of its loss.
func TestElectionsWithoutWritesAreNoSecondHistory(t *testing.T) {
	latest := newShop()
	rolledBack := latest.fork(5)
	rolledBack.createSKU("unused", 0).code = schema.NotFound
	latest.sell("alice", "sale", "tent", 2)
	latest.patchPrice("tent", 9)
	for _, source := range []string{latest.dumpKinds(t, nil, allKinds...), latest.writeBackup(t, len(latest.writes))} {
		r := requireSalvage(t, rolledBack.dumpKinds(t, nil, allKinds...), source)
		if r.requireQuantities(t, 98, 48); r.rows["tent"].Price != 9 {
			t.Errorf("the price is %d, expected 9", r.rows["tent"].Price)
		}
	}
}

func TestUncommittedTailIsKeptUnlessOverwrittenByOtherWrites(t *testing.T) {
	deposed := newShop()
	successor, committedCount := deposed.fork(1), uint64(len(deposed.writes))
	participants := deposed.dumpKinds(t, nil, layout.Inventory, layout.Payment)
	deposed.sell("alice", "key", "tent", 2)
	tail := deposed.dumpKinds(t, func(_ *groupState, replica *dump.Group) { replica.History.Committed = deposed.getPoint(committedCount) }, layout.Order)
	successor.createSKU("unused", 0).code = schema.NotFound
	requireSalvage(t, participants, tail, successor.dumpKinds(t, nil, layout.Order)).requireQuantities(t, 98, 48)
	successor.sell("alice", "key", "tent", 3)
	requireSalvage(t, participants, tail, successor.dumpKinds(t, nil, layout.Order)).requireQuantities(t, 97, 47)
}

func TestOlderCopyFillsTheGapsOfDamagedOne(t *testing.T) {
	h := newShop()
	h.sell("alice", "damaged", "tent", 1)
	older := h.dumpKinds(t, nil, allKinds...)
	h.sell("alice", "later", "tent", 2)
	r := requireSalvage(t, older, h.dumpKinds(t, func(g *groupState, replica *dump.Group) {
		records := g.items[schema.RecordSection]
		g.items = map[schema.Section][][]byte{schema.RecordSection: records[min(1, len(records)):], schema.ChargeSection: g.items[schema.ChargeSection]}
		replica.DamagedSections = []schema.Section{schema.RecordSection, schema.RowSection}
	}, allKinds...))
	r.requireQuantities(t, 97, 47)
}

func TestRefundOfAnotherHistoryCountsOnce(t *testing.T) {
	shared := newShop()
	order := shared.sell("alice", "sale", "tent", 2)
	first, second := shared.fork(1), shared.fork(2)
	first.refund(order, "first", true)
	second.refund(order, "second", true)
	second.refund(second.sell("alice", "lost", "tent", 1), "of-lost-order", true)
	r := requireSalvage(t, first.dumpKinds(t, nil, layout.Order), second.dumpKinds(t, nil, layout.Inventory, layout.Payment))
	r.requireQuantities(t, 100, 50)
	r.requireKeys(t, RecordVoided, "of-lost-order", "second")
}

func TestHistoriesWithDifferentResizesNeedChoice(t *testing.T) {
	for _, replacedIDs := range [][2]int{{0, 0}, {0, 1}, {1, 1}, {2, 3}, {4, 0}} {
		shared := newShop()
		var sources []string
		for i, id := range replacedIDs {
			h := shared.fork(uint64(i + 1))
			h.replacedGroup = &testLayout.Groups[id]
			h.sell("alice", fmt.Sprint("sale-", i), "tent", int64(2+i))
			h.transfer(schema.Deposit, "alice", fmt.Sprint("deposit-", i), 10)
			sources = append(sources, h.dumpKinds(t, nil, allKinds...))
		}
		for _, preferred := range [][]string{nil, sources} {
			if _, err := runSalvage(t, Options{Sources: sources, PreferredSources: preferred}); !errors.Is(err, ErrTwoHistories) {
				t.Errorf("groups %v: salvage with --prefer %q returned the error %v, expected %v", replacedIDs, preferred, err, ErrTwoHistories)
			}
		}
		for i := range sources {
			r, err := runSalvage(t, Options{Sources: sources, PreferredSources: sources[i : i+1]})
			requireNoError(t, err)
			r.requireQuantities(t, 100-int64(2+i), 70-int64(2+i))
			r.requireKeys(t, RecordVoided, fmt.Sprint("sale-", 1-i))
			r.requireKeys(t, RecordRecovered, fmt.Sprint("deposit-", 1-i))
		}
	}
}

// Commit counts, positions and streams are matched by ID, so one history's group would be evidence about the other's.
func TestResizedGroupOfOtherHistoryGetsUnusedID(t *testing.T) {
	const commonID, resizedID = 0, 1
	newDump := func(kind layout.Kind, isPreferred bool) *source {
		replica := &dump.Group{ID: resizedID, CommitCounts: map[layout.GroupID]uint64{commonID: 5, resizedID: 7}, Streams: []participant.StreamSummary{{Coordinator: resizedID}}}
		description := &dump.Description{Layout: []dump.Placement{{}, {Span: schema.GroupSpan{Kind: kind}, Step: 1}}}
		return &source{description: description, isPreferred: isPreferred, copies: []*groupCopy{{id: resizedID, replica: replica}}}
	}
	preferred, other := newDump(layout.Order, true), newDump(layout.Payment, false)
	requireNoError(t, (&salvageRun{sources: []*source{other, preferred}, reference: preferred}).mergeLayouts())
	id, replica := other.copies[0].id, other.copies[0].replica
	if preferred.copies[0].id != resizedID || id <= resizedID || other.description.Layout[id].Span.Kind != layout.Payment {
		t.Fatalf("the groups have the IDs %d and %d, expected %d and an unused one", preferred.copies[0].id, id, resizedID)
	}
	if replica.ID != id || replica.Streams[0].Coordinator != id || !maps.Equal(replica.CommitCounts, map[layout.GroupID]uint64{commonID: 5, id: 7}) {
		t.Errorf("the replica is %+v, expected the ID %d in place of %d", replica, id, resizedID)
	}
}

func TestUndecidedTransferOfEarlierReleaseIsListed(t *testing.T) {
	h := newShop()
	undecided := &history{clusterID: h.clusterID, writes: slices.Clone(h.writes)}
	prepared := []*write{h.transfer(schema.Deposit, "alice", "decided", 7)}
	orders := h.dumpKinds(t, nil, layout.Order, layout.Inventory)
	prepared = append(prepared, h.transfer(schema.Withdrawal, "alice", "", 20))
	r := requireSalvage(t, orders, undecided.dumpKinds(t, func(g *groupState, replica *dump.Group) {
		for _, w := range prepared {
			if ownsName(g.group, w.request.Owner) {
				stream := &replica.Streams[0]
				stream.Undecided, stream.KeylessTransfers = append(stream.Undecided, schema.Record{Attempt: w.attempt}), append(stream.KeylessTransfers, w.getRecord())
			}
		}
	}, layout.Payment))
	r.requireQuantities(t, 100, 57)
	if listed := r.corrections[UndecidedTransfer]; len(listed) != 1 || listed[0].CustomerID != "alice" || !strings.HasPrefix(listed[0].Detail, "the withdrawal of 20") {
		t.Errorf("the report lists %+v as %s, expected the withdrawal of 20 for alice", listed, UndecidedTransfer)
	}
}

func TestUndecidedTransferIsAppliedOnlyWithItsDecision(t *testing.T) {
	h := newShop()
	undecided := &history{clusterID: h.clusterID, writes: slices.Clone(h.writes)}
	decided := h.transfer(schema.Deposit, "alice", "decided", 7)
	orders := h.dumpKinds(t, nil, layout.Order, layout.Inventory)
	lost := h.transfer(schema.Deposit, "alice", "undecided", 20)
	r := requireSalvage(t, orders, undecided.dumpKinds(t, func(g *groupState, replica *dump.Group) {
		if ownsName(g.group, lost.request.Owner) {
			replica.Streams[0].Undecided = []schema.Record{decided.getRecord(), lost.getRecord()}
		}
	}, layout.Payment))
	r.requireQuantities(t, 100, 57)
	r.requireKeys(t, UndecidedTransfer, "undecided")
}

// newLegacyLoss returns an earlier release's history in which the participants lost the transfers with the keys lost-*.
func newLegacyLoss(balance int64) (h *history, losses []schema.AcceptedLoss) {
	h = &history{clusterID: "cluster"}
	h.createSKU("tent", 100)
	h.createAccount("alice", balance)
	h.transfer(schema.Deposit, "alice", "kept", 10)
	first := h.transfer(schema.Deposit, "alice", "lost-deposit", 25)
	h.transfer(schema.Withdrawal, "alice", "lost-withdrawal", 2)
	h.transfer(schema.Adjustment, "tent", "lost-adjustment", 4)
	h.sell("alice", "lost-sale", "tent", 3)
	h = h.fork(1) // Accepting a loss takes a new term.
	later := h.transfer(schema.Deposit, "alice", "later", 1)
	h.transfer(schema.Adjustment, "tent", "later", 1)
	for _, w := range h.writes {
		w.isLegacy, w.isLostByParticipants = true, bytes.HasPrefix(w.request.Key, []byte("lost-"))
	}
	for _, kind := range []layout.Kind{layout.Inventory, layout.Payment} {
		losses = append(losses, schema.AcceptedLoss{
			Coordinator: schema.GroupSpan{EndSlot: layout.SlotCount}, Participant: schema.GroupSpan{Kind: kind, EndSlot: layout.SlotCount},
			From: first.attempt, To: later.attempt,
		})
	}
	return h, losses
}

func TestLossesOfEarlierReleases(t *testing.T) {
	h, losses := newLegacyLoss(50)
	addLosses := func(_ *groupState, replica *dump.Group) {
		for i := range replica.Streams {
			replica.Streams[i].Losses = losses
		}
	}
	for name, sources := range map[string][]string{
		"recorded in a backup":            {h.writeBackup(t, len(h.writes), losses...)},
		"recorded on the disks":           {h.dumpKinds(t, addLosses, allKinds...)},
		"unrecorded, after a backup":      {h.dumpKinds(t, nil, allKinds...), h.writeBackup(t, 3)},
		"unrecorded, between two backups": {h.writeBackup(t, 3), h.writeBackup(t, len(h.writes))},
	} {
		t.Run(name, func(t *testing.T) {
			r := requireSalvage(t, sources...)
			r.requireQuantities(t, 102, 81)
			r.requireKeys(t, TransferApplied, "lost-adjustment", "lost-deposit", "lost-withdrawal")
		})
	}
	t.Run("unrecorded, without an initial balance", func(t *testing.T) {
		h, _ := newLegacyLoss(0)
		requireSalvage(t, h.dumpKinds(t, nil, allKinds...)).requireKeys(t, TransferApplied, "lost-deposit", "lost-withdrawal")
	})
}

func TestLostChargesRevealUnrecordedLossOfTransfers(t *testing.T) {
	h := newShop()
	h.transfer(schema.Deposit, "alice", "kept", 1)
	h.sell("alice", "kept-sale", "tent", 1)
	h.transfer(schema.Deposit, "alice", "unknown", 2)
	h.sell("alice", "lost-sale", "tent", 1).isLostByParticipants = true
	h.transfer(schema.Deposit, "alice", "lost", 4).isLostByParticipants = true
	h = h.fork(1)
	h.transfer(schema.Deposit, "alice", "later", 8)
	undecided := h.sell("alice", "undecided", "tent", 1)
	h.transfer(schema.Deposit, "alice", "after-undecided", 16)
	for _, w := range h.writes {
		w.isLegacy = true
	}
	backup := h.writeBackup(t, len(h.writes))
	undecided.isLostByParticipants = true
	disks := h.dumpKinds(t, func(_ *groupState, replica *dump.Group) {
		for i := range replica.Streams {
			replica.Streams[i].Undecided = []schema.Record{{Attempt: undecided.attempt}}
		}
	}, allKinds...)
	for _, source := range []string{backup, disks} {
		r := requireSalvage(t, source)
		r.requireQuantities(t, 97, 78)
		r.requireKeys(t, TransferApplied, "lost")
		r.requireKeys(t, UnverifiedTransfer, "unknown")
	}
}

func TestTransfersOfEarlierReleasesThatNoSourceSettlesAreListed(t *testing.T) {
	h := newShop()
	backup := h.writeBackup(t, len(h.writes))
	h.transfer(schema.Adjustment, "tent", "adjustment", 4).isLegacy = true
	orders := h.dumpKinds(t, nil, layout.Order)
	h.transfer(schema.Deposit, "alice", "lost", 7).isLegacy = true
	participants := h.dumpKinds(t, func(_ *groupState, replica *dump.Group) {
		for i := range replica.Streams {
			replica.Streams[i].LastUnrecordedTransfer = schema.AttemptID{Term: 1, Sequence: commit.UnknownSequence}
		}
	}, layout.Inventory, layout.Payment)
	requireSalvage(t, orders, participants).requireKeys(t, UnverifiedTransfer, "adjustment")
	r := requireSalvage(t, orders, participants, backup)
	r.requireQuantities(t, 104, 57)
	if listed := r.corrections[UnidentifiedSupply]; len(listed) != 1 || listed[0].CustomerID != "alice" || listed[0].Amount != 7 {
		t.Errorf("the report lists %v under %s, expected 7 for alice", listed, UnidentifiedSupply)
	}
}

// An earlier release accepted the authorization again after its payment group had lost the first charge.
func TestAuthorizationThatPaidForTwoOrdersKeepsBothAndIsListed(t *testing.T) {
	h := newShop()
	for _, order := range []struct{ customer, key string }{{"alice", "first"}, {"alice", "second"}, {"bob", "other-customer"}} {
		w := h.sell(order.customer, order.key, "tent", 2)
		w.request.Cart.Payment = schema.Payment{Authorization: []byte("auth-1"), Amount: 2}
		w.isLegacy, w.isLostByParticipants = true, order.key == "first"
	}
	for _, source := range []string{h.dumpKinds(t, nil, allKinds...), h.writeBackup(t, len(h.writes))} {
		r := requireSalvage(t, source)
		r.requireQuantities(t, 94, 50)
		r.requireKeys(t, ReusedAuthorization, "second")
		r.requireKeys(t, ChargeRecovered, "first")
		if orders, charges := r.items[layout.Order][schema.RecordSection], r.items[layout.Payment][schema.ChargeSection]; len(orders) != 3 || len(charges) != 3 {
			t.Errorf("the result has %d orders and %d charges, expected 3 of each", len(orders), len(charges))
		}
	}
}

func TestBalanceAboveTheLimitIsCompensated(t *testing.T) {
	h := &history{clusterID: "cluster"}
	h.createSKU("tent", 100)
	h.createAccount("alice", schema.MaxAmount)
	orders := h.dumpKinds(t, nil, layout.Order)
	h.sell("alice", "lost", "tent", 5)
	h.transfer(schema.Deposit, "alice", "deposit", 5)
	r := requireSalvage(t, orders, h.dumpKinds(t, func(g *groupState, _ *dump.Group) {
		if row := g.rows["alice"]; row != nil {
			row.Supplied &= schema.MaxAmount
			g.items[schema.RowSection] = [][]byte{row.Append(nil)}
		}
	}, layout.Inventory, layout.Payment))
	r.requireQuantities(t, 100, schema.MaxAmount)
	if listed := r.corrections[Compensation]; len(listed) != 1 || listed[0].Amount != -5 {
		t.Errorf("the report lists the compensations %v, expected one of -5", listed)
	}
}

func TestDamagedChunkOfBackupIsSkippedAndListed(t *testing.T) {
	h := newShop()
	order := h.sell("alice", "sale", "tent", 2)
	path := h.writeBackup(t, len(h.writes))
	s := &salvageRun{}
	requireNoError(t, s.openSources(path))
	defer s.directories[0].Close()
	for _, part := range s.sources[0].manifest.Parts {
		if part.Section == schema.ChargeSection && len(part.Chunks) > 0 {
			requireNoError(t, os.Remove(filepath.Join(path, "chunks", part.Chunks[0].SHA256+".zst")))
		}
	}
	r := requireSalvage(t, path)
	r.requireQuantities(t, 98, 48)
	r.requireKeys(t, DamagedSource, "")
	r.requireKeys(t, ChargeRecovered, string(order.request.Key))
}

func TestWrongOptionsAreRefused(t *testing.T) {
	h := newShop()
	source := h.dumpKinds(t, nil, allKinds...)
	h.clusterID = "other"
	requireError(t, Options{Sources: []string{source, h.writeBackup(t, 1)}}, "is from cluster other")
	requireError(t, Options{Sources: []string{source}, MissingNodes: []string{"n9"}}, `--missing has "n9"`)
	requireError(t, Options{Sources: []string{source}, PreferredSources: []string{"elsewhere"}}, `--prefer has "elsewhere"`)
	requireError(t, Options{Sources: []string{source + "@absent"}}, `has no point "absent"`)
	requireError(t, Options{Sources: []string{t.TempDir()}}, "has no complete dump or backup")
	if _, err := Run(t.Context(), Options{Sources: []string{source}, OutputDirectory: source}); err == nil {
		t.Error("salvage wrote into its source")
	}
}

func TestReportFormats(t *testing.T) {
	h := newShop()
	payments := h.dumpKinds(t, nil, layout.Payment)
	h.transfer(schema.Deposit, "alice", "line\nbreak", 7)
	report, err := Run(t.Context(), Options{Sources: []string{payments, h.dumpKinds(t, nil, layout.Order, layout.Inventory)}, OutputDirectory: t.TempDir()})
	requireNoError(t, err)
	var text, encoded bytes.Buffer
	requireNoError(t, errors.Join(report.WriteText(&text), report.WriteJSON(&encoded)))
	if expected := `transfer_applied: the row lacked the deposit of 7 for "alice" with the key "line\nbreak"` + "\n"; !strings.Contains(text.String(), expected) {
		t.Errorf("the text lacks %q:\n%s", expected, &text)
	}
	var decoded struct {
		Report
		Corrections []Correction
	}
	requireNoError(t, json.Unmarshal(encoded.Bytes(), &decoded))
	if len(decoded.Corrections) != 2 || decoded.Corrections[1].Amount != 7 || decoded.CorrectionCounts[QuantityCorrected] != 1 {
		t.Errorf("the JSON is %s, expected a transfer and a change of 7", &encoded)
	}
}
