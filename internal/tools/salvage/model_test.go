package salvage

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

// testLayout has different boundaries for each kind of group.
var testLayout = func() *layout.Layout {
	var groups []layout.Group
	for kind, count := range []int{layout.Order: 2, layout.Inventory: 2, layout.Payment: 3} {
		for i := range count {
			groups = append(groups, layout.Group{
				ID: layout.GroupID(len(groups)), Name: fmt.Sprintf("%s-%d", layout.Kind(kind), i), Kind: layout.Kind(kind),
				FirstSlot: layout.Slot(i * layout.SlotCount / count), EndSlot: layout.Slot((i + 1) * layout.SlotCount / count),
			})
		}
	}
	return layout.New(groups, 1)
}()

// write is one step of a history. Its index in the history, plus 1, is its log index in every group.
type write struct {
	request schema.Request
	code    schema.Code
	attempt schema.AttemptID
	// order is that of a refund.
	order *write
	// isLegacy means that participants do not store its record.
	isLegacy bool
	// isLostByParticipants is a loss that an earlier release accepted.
	isLostByParticipants bool
}

func (w *write) getRecord() schema.Record {
	return schema.Record{Attempt: w.attempt, Code: w.code, CreatedAt: int64(w.attempt.Sequence - schema.MinSequence), Request: w.request.Append(nil)}
}

func (w *write) getOrderID() schema.OrderID { return schema.NewOrderID(w.request.Owner, w.attempt) }

func (w *write) isCatalogWrite() bool {
	return w.request.Operation == schema.CreateSKUs || w.request.Operation == schema.PatchSKU
}

// history is the writes of a model cluster. Histories with different values of forkID have other log entries from forkIndex on.
type history struct {
	// backupEntryCount is the number of log entries between a backup's barrier and its end.
	backupEntryCount  uint64
	writes            []*write
	forkIndex, forkID uint64
	clusterID         string
	// isServed means that the leaders from forkIndex on have served, unlike those of a rolled-back group.
	isServed bool
	// nodeName is that of the dumps, if it is set.
	nodeName string
	// preparedCreation is undecided in the dumps of its payment group, if it is set.
	preparedCreation *write
	// replacedGroup, if it is set, has a successor with the same slots and the first free ID.
	replacedGroup *layout.Group
}

func (h *history) add(request schema.Request) *write {
	index := uint64(len(h.writes))
	w := &write{request: request, attempt: schema.AttemptID{Term: 1 + h.forkID, Sequence: schema.MinSequence + index + 1}}
	h.writes = append(h.writes, w)
	return w
}

func (h *history) fork(id uint64) *history {
	return &history{writes: slices.Clone(h.writes), forkIndex: uint64(len(h.writes) + 1), forkID: id, clusterID: h.clusterID}
}

func (h *history) createSKU(sku string, stock int64) *write {
	row := schema.Row{Name: []byte(sku), Quantity: stock, Price: 1, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}
	return h.add(schema.Request{Operation: schema.CreateSKUs, Owner: row.Name, Rows: []schema.Row{row}})
}

func (h *history) createAccount(customer string, balance int64) *write {
	return h.add(schema.Request{Operation: schema.CreateAccounts, Owner: []byte(customer), Rows: []schema.Row{{Name: []byte(customer), Quantity: balance}}})
}

func (h *history) patchPrice(sku string, price int64) *write {
	return h.add(schema.Request{Operation: schema.PatchSKU, Owner: []byte(sku), Patch: schema.Patch{HasPrice: true, Price: price}})
}

func (h *history) transfer(operation schema.Operation, owner, key string, amount int64) *write {
	return h.add(schema.Request{Operation: operation, Owner: []byte(owner), Key: []byte(key), Amount: amount})
}

func (h *history) sell(customer, key, sku string, quantity int64) *write {
	cart := schema.Cart{Lines: []schema.Line{{SKU: []byte(sku), Quantity: quantity, UnitPrice: 1}}}
	return h.add(schema.Request{Operation: schema.Checkout, Owner: []byte(customer), Key: []byte(key), Cart: cart})
}

func (h *history) refund(order *write, key string, isRestock bool) *write {
	w := h.add(schema.Request{Operation: schema.Refund, Owner: order.request.Owner, Key: []byte(key), Order: order.getOrderID(), Restock: isRestock})
	w.order = order
	return w
}

// groupState is the model of one group after some writes.
type groupState struct {
	group *layout.Group
	rows  map[string]*schema.Row
	items map[schema.Section][][]byte
	// lastWrite is a log index.
	lastWrite uint64
	streams   map[layout.GroupID]*participant.StreamSummary
	// commitCounts is by peer.
	commitCounts map[layout.GroupID]uint64
}

func ownsName(group *layout.Group, name []byte) bool {
	return schema.NewGroupSpan(group).ContainsSlot(layout.HashSlot(name))
}

func (h *history) replayGroup(group *layout.Group, writeCount int) *groupState {
	g := &groupState{group: group, rows: map[string]*schema.Row{}, items: map[schema.Section][][]byte{}, streams: map[layout.GroupID]*participant.StreamSummary{}}
	g.commitCounts = map[layout.GroupID]uint64{}
	for i, w := range h.writes[:writeCount] {
		g.countCommit(w)
		if g.applyWrite(w) {
			g.lastWrite = uint64(i + 1)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(g.rows)) {
		g.addItem(schema.RowSection, g.rows[name].Append(nil))
	}
	return g
}

// countCommit counts only the first participant of a transfer. A participant counts its lost writes too, as after trust-disk.
func (g *groupState) countCommit(w *write) {
	slot, kind := layout.HashSlot(w.request.Owner), layout.Payment
	if w.request.Operation == schema.Adjustment {
		kind = layout.Inventory
	}
	switch coordinator, participant := testLayout.FindGroup(layout.Order, slot), testLayout.FindGroup(kind, slot); {
	case w.code != schema.OK || w.isCatalogWrite():
	case g.group.ID == coordinator:
		g.commitCounts[participant]++
	case g.group.ID == participant:
		g.commitCounts[coordinator]++
	}
}

func (g *groupState) addItem(section schema.Section, item []byte) {
	g.items[section] = append(g.items[section], item)
}

func (g *groupState) applyWrite(w *write) (isChanged bool) {
	request, record := &w.request, w.getRecord()
	switch kind := g.group.Kind; {
	case kind == layout.Order:
		if w.isCatalogWrite() || !ownsName(g.group, request.Owner) {
			return false
		}
		if request.Operation == schema.CreateAccounts {
			record.Request = (&schema.Request{Operation: schema.CreateAccounts}).Append(nil)
		}
		g.addItem(schema.RecordSection, record.Append(nil))
		if entry, hasEvent := schema.NewFeedEntry(&record); hasEvent {
			g.addItem(schema.EventSection, entry.Append(nil))
		}
		return true
	case w.code != schema.OK || w.isLostByParticipants:
		return false
	case kind == layout.Payment:
		return !w.isCatalogWrite() && request.Operation != schema.Adjustment && ownsName(g.group, request.Owner) && g.applyToAccount(w)
	case w.isCatalogWrite() || request.Operation == schema.Adjustment:
		return ownsName(g.group, request.Owner) && g.applyToSKU(w)
	}
	lines := request.Cart.Lines
	if w.order != nil {
		lines = w.getReturnedCart().request.Cart.Lines
	}
	for _, line := range lines {
		if !ownsName(g.group, line.SKU) {
			continue
		}
		switch row := g.rows[string(line.SKU)]; {
		case w.order == nil:
			row.Quantity -= line.Quantity
		case request.Restock:
			row.Quantity += line.Quantity
		default:
			row.WrittenOff += line.Quantity
		}
		g.recordTransfer(w, line.SKU)
		isChanged = true
	}
	return isChanged
}

func (g *groupState) supply(name []byte, amount int64) {
	if g.rows[string(name)] == nil {
		g.rows[string(name)] = &schema.Row{Name: name}
	}
	g.rows[string(name)].Quantity += amount
	g.rows[string(name)].Supplied += amount
}

func (g *groupState) applyToSKU(w *write) bool {
	name := string(w.request.Owner)
	switch w.request.Operation {
	case schema.CreateSKUs:
		g.rows[name] = new(w.request.Rows[0])
		g.rows[name].Supplied, g.rows[name].Version = g.rows[name].Quantity, schema.Version(w.attempt.Sequence)
	case schema.PatchSKU:
		g.rows[name].Price, g.rows[name].Version = w.request.Patch.Price, schema.Version(w.attempt.Sequence)
	default:
		g.supply(w.request.Owner, w.request.Amount)
		g.recordTransfer(w, w.request.Owner)
	}
	return true
}

func (g *groupState) applyToAccount(w *write) bool {
	request, record := &w.request, w.getRecord()
	switch request.Operation {
	case schema.CreateAccounts:
		if g.rows[string(request.Owner)] == nil {
			g.supply(request.Owner, request.Rows[0].Quantity)
		}
	case schema.Deposit:
		g.supply(request.Owner, request.Amount)
	case schema.Withdrawal:
		g.supply(request.Owner, -request.Amount)
	case schema.Checkout:
		charge := schema.Charge{Attempt: w.attempt, Customer: request.Owner, Amount: request.Cart.GetTotal(), CreatedAt: record.CreatedAt, Authorization: request.Cart.Payment.Authorization}
		if g.addItem(schema.ChargeSection, charge.Append(nil)); !request.Cart.Payment.IsCard() {
			g.rows[string(request.Owner)].Quantity -= charge.Amount
		}
	case schema.Refund:
		refund := schema.RefundRow{Attempt: w.attempt, Order: request.Order, CreatedAt: record.CreatedAt, Progress: request.GetRefundProgress()}
		if g.addItem(schema.RefundSection, refund.Append(nil)); !w.order.request.Cart.Payment.IsCard() {
			g.rows[string(request.Owner)].Quantity += w.getReturnedCart().request.Cart.GetTotal()
		}
	}
	g.recordTransfer(w, request.Owner)
	return true
}

func (g *groupState) getStream(w *write) *participant.StreamSummary {
	coordinator := testLayout.FindGroup(layout.Order, layout.HashSlot(w.request.Owner))
	if g.streams[coordinator] == nil {
		g.streams[coordinator] = &participant.StreamSummary{Coordinator: coordinator}
	}
	g.streams[coordinator].Term = w.attempt.Term
	return g.streams[coordinator]
}

// addPrepare gives the payment group of a creation its prepare.
func (g *groupState) addPrepare(w *write) {
	if g.group.Kind == layout.Payment && ownsName(g.group, w.request.Owner) {
		stream := g.getStream(w)
		stream.Undecided = append(stream.Undecided, w.getRecord())
	}
}

func (g *groupState) recordTransfer(w *write, rowName []byte) {
	switch stream := g.getStream(w); {
	case w.isLegacy:
		stream.LastUnrecordedTransfer = w.attempt
	case w.request.Operation.IsTransfer():
		stream.LastRecordedTransfer = w.attempt
		transfer := schema.Transfer{RowName: rowName, Record: w.getRecord()}
		g.addItem(schema.TransferSection, transfer.Append(nil))
	}
}

func (h *history) getPoint(index uint64) replication.HistoryPoint {
	if h.forkID != 0 && index >= h.forkIndex {
		return replication.HistoryPoint{Index: index, ID: 1 + h.forkID, Term: 1 + h.forkID}
	}
	return replication.HistoryPoint{Index: index, ID: 1, Term: 1}
}

func (h *history) describeGroup(g *groupState, writeCount int) *dump.Group {
	last := h.getPoint(uint64(writeCount))
	replica := &dump.Group{ID: g.group.ID, LastWrite: h.getPoint(g.lastWrite), CommitCounts: g.commitCounts}
	replica.History = replication.ReplayedHistory{Chain: []replication.HistoryPoint{h.getPoint(0), h.getPoint(h.forkIndex)}, Last: last, Committed: last}
	if h.isServed {
		replica.History.ServedTerm, replica.History.PeerPositions = last.Term, map[layout.GroupID]replication.HistoryPoint{}
		for _, peer := range testLayout.ListPeers(g.group.ID) {
			replica.History.PeerPositions[peer] = last
		}
	}
	for _, coordinator := range slices.Sorted(maps.Keys(g.streams)) {
		g.streams[coordinator].CommitCount = g.commitCounts[coordinator]
		replica.Streams = append(replica.Streams, *g.streams[coordinator])
	}
	return replica
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeSource(t *testing.T, manifest *backupfile.Manifest, groups []*groupState) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "source")
	directory, err := backupfile.Create(path)
	requireNoError(t, err)
	defer directory.Close()
	for _, g := range groups {
		for _, table := range state.ListExportedTables(g.group.Kind) {
			spec := table.GetSpec()
			part := &backupfile.Part{PartKey: backupfile.PartKey{Group: g.group.ID, Kind: g.group.Kind, FirstSlot: g.group.FirstSlot, EndSlot: g.group.EndSlot, Section: spec.Section}}
			writer := directory.NewPartWriter(part)
			for _, item := range g.items[spec.Section] {
				requireNoError(t, writer.Add(item))
			}
			requireNoError(t, writer.Flush())
			manifest.Parts = append(manifest.Parts, part)
		}
	}
	requireNoError(t, directory.AddPoint(manifest))
	return path
}

// writeDump writes the dump of the node "n1", which has each group of writeCounts after that many writes. edit may change a group first.
func (h *history) writeDump(t *testing.T, writeCounts map[layout.GroupID]int, edit func(*groupState, *dump.Group)) string {
	t.Helper()
	description := dump.Description{Node: cmp.Or(h.nodeName, "n1")}
	var groups []*groupState
	for i := range testLayout.Groups {
		group := &testLayout.Groups[i]
		description.Layout = append(description.Layout, dump.Placement{Span: schema.NewGroupSpan(group), Members: []string{"n1"}})
		if writeCount, isHosted := writeCounts[group.ID]; isHosted {
			g := h.replayGroup(group, writeCount)
			if h.preparedCreation != nil {
				g.addPrepare(h.preparedCreation)
			}
			replica := h.describeGroup(g, writeCount)
			if edit != nil {
				edit(g, replica)
			}
			groups, description.Groups = append(groups, g), append(description.Groups, replica)
		}
	}
	if h.replacedGroup != nil {
		successor := *h.replacedGroup
		successor.ID, successor.Name = layout.GroupID(len(description.Layout)), "successor"
		description.Layout[h.replacedGroup.ID].State = layout.DeletedGroup
		description.Layout = append(description.Layout, dump.Placement{Span: schema.NewGroupSpan(&successor), Members: []string{"n1"}, Step: 1, Cutover: layout.Cutover{ID: h.forkID}})
		for i, g := range groups {
			if g.group.ID == h.replacedGroup.ID {
				g.group, description.Groups[i].ID = &successor, successor.ID
			}
		}
	}
	encoded, err := json.Marshal(description)
	requireNoError(t, err)
	return writeSource(t, &backupfile.Manifest{ClusterID: h.clusterID, MaxTerm: 1 + h.forkID, Dump: encoded}, groups)
}

// markUncommitted returns an edit for writeDump after which only the first committedCount writes are known to be committed.
func (h *history) markUncommitted(committedCount int) func(*groupState, *dump.Group) {
	return func(g *groupState, replica *dump.Group) {
		replica.History.Committed = h.getPoint(uint64(committedCount))
		for i, w := range h.writes {
			if i >= committedCount && g.group.Kind == layout.Order && ownsName(g.group, w.request.Owner) {
				replica.UncommittedRecords = append(replica.UncommittedRecords, dump.LoggedRecord{Attempt: w.attempt, Index: uint64(i + 1)})
			}
		}
	}
}

// dumpKinds is writeDump for the groups of some kinds, after all writes so far.
func (h *history) dumpKinds(t *testing.T, edit func(*groupState, *dump.Group), kinds ...layout.Kind) string {
	t.Helper()
	writeCounts := map[layout.GroupID]int{}
	for _, group := range testLayout.Groups {
		if slices.Contains(kinds, group.Kind) {
			writeCounts[group.ID] = len(h.writes)
		}
	}
	return h.writeDump(t, writeCounts, edit)
}

func (h *history) writeBackup(t *testing.T, writeCount int, losses ...schema.AcceptedLoss) string {
	t.Helper()
	manifest := &backupfile.Manifest{ClusterID: h.clusterID, MaxTerm: 1 + h.forkID, CreatedAt: time.UnixMilli(int64(writeCount + 1))}
	if len(losses) > 0 {
		manifest.AcceptedLosses = schema.AppendAcceptedLosses(nil, losses...)
	}
	var groups []*groupState
	for i := range testLayout.Groups {
		g := h.replayGroup(&testLayout.Groups[i], writeCount)
		g.items[schema.RecordSection] = slices.DeleteFunc(g.items[schema.RecordSection], func(item []byte) bool { return !state.Outcomes.GetSpec().IsExported(item) })
		groups = append(groups, g)
		barrier := h.getPoint(uint64(writeCount)).Append(nil)
		position := backupfile.GroupPosition{HistoryPoint: h.getPoint(uint64(writeCount) + h.backupEntryCount).Append(nil)}
		switch testLayout.Groups[i].Kind {
		case layout.Inventory:
			position.BeforeBarrier, position.AfterBarrier = barrier, barrier
		case layout.Order:
			position.Boundary = schema.AttemptID{Term: h.getPoint(uint64(writeCount)).Term, Sequence: schema.MinSequence + uint64(writeCount) + 1}
		}
		manifest.Groups = append(manifest.Groups, position)
	}
	return writeSource(t, manifest, groups)
}

// result is the content of a salvaged backup.
type result struct {
	path         string
	manifest     *backupfile.Manifest
	items        map[layout.Kind]map[schema.Section][][]byte
	rows         map[string]schema.Row
	corrections  map[Kind][]Correction
	needsConsent bool
}

func runSalvage(t *testing.T, options Options) (*result, error) {
	t.Helper()
	options.OutputDirectory, options.sortBufferSize = filepath.Join(t.TempDir(), "salvaged"), 4<<10
	report, err := Run(t.Context(), options)
	if err != nil {
		return nil, err
	}
	r := &result{path: options.OutputDirectory, items: map[layout.Kind]map[schema.Section][][]byte{}, rows: map[string]schema.Row{}, corrections: map[Kind][]Correction{}}
	requireNoError(t, report.VisitCorrections(func(c *Correction) error {
		r.corrections[c.Kind] = append(r.corrections[c.Kind], *c)
		return nil
	}))
	directory, err := backupfile.Open(r.path)
	requireNoError(t, err)
	defer directory.Close()
	r.manifest, err = directory.SelectPoint("")
	requireNoError(t, err)
	requireNoError(t, directory.Verify(t.Context(), r.manifest))
	for _, part := range r.manifest.Parts {
		if r.items[part.Kind] == nil {
			r.items[part.Kind] = map[schema.Section][][]byte{}
		}
		requireNoError(t, directory.VisitItems(part, func(item []byte) error {
			item = slices.Clone(item)
			r.items[part.Kind][part.Section] = append(r.items[part.Kind][part.Section], item)
			if isValid := part.GetTable().GetSpec().IsValid; isValid != nil && !isValid(item, new(schema.Request)) {
				return fmt.Errorf("a restore would refuse the item %x of section %d", item, part.Section)
			}
			if row, _ := schema.DecodeRow(item); part.Section == schema.RowSection {
				r.rows[string(row.Name)] = row
			}
			return nil
		}))
	}
	return r, nil
}

// requireSalvage accepts unverified transfers after a refusal.
func requireSalvage(t *testing.T, sources ...string) *result {
	t.Helper()
	r, err := runSalvage(t, Options{Sources: sources})
	if err != nil && strings.Contains(err.Error(), "--accept-unverified-transfers") {
		r, err = runSalvage(t, Options{Sources: sources, AcceptsUnverifiedTransfers: true})
		requireNoError(t, err)
		r.needsConsent = true
	}
	requireNoError(t, err)
	return r
}
