package salvage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

const (
	// undecidedSection has the schema.Record of each transfer that a participant has prepared, but no decision for.
	undecidedSection schema.Section = 255 - iota
	// createdRowSection and undecidedRowSection have each schema.Row of a prepared creation, with and without a commit.
	createdRowSection
	undecidedRowSection
	// undecidedChargeSection has the schema.Charge of each checkout that a payment group has prepared, but no decision for.
	undecidedChargeSection
	// keylessTransferSection has the participant.StreamSummary.KeylessTransfers.
	keylessTransferSection
)

// newInputKey keeps the items of a slot in the order of m.copies, and of their parts.
func newInputKey(slot layout.Slot, copyIndex int, section schema.Section) sortKey {
	return sortKey{uint64(slot)<<32 | uint64(copyIndex), uint64(section)}
}

// sortInput passes every item to m.input, under the slot of its customer or, for adjustments and SKUs, of its SKU.
func (m *merger) sortInput(ctx context.Context) error {
	for index, c := range m.copies {
		var eventCount uint64
		for _, part := range c.parts {
			spec := part.GetTable().GetSpec()
			err := m.visitIntactItems(c, part, func(item []byte) error {
				location, err := spec.Locate(item)
				if err != nil {
					return fmt.Errorf("%s in %s has the invalid item %x among its %s: %w", c.span.Name, c.source.name, item, spec.Name, err)
				}
				if part.Section == schema.RecordSection && c.replica != nil {
					if record, _ := schema.DecodeRecord(item); isCreation(&record) {
						m.addCreationRecord(c, &record)
						return nil
					}
				}
				if spec.Scope != state.RowScope {
					location.Slot = location.Origin.Slot
				}
				if part.Section == schema.EventSection {
					eventCount++
					m.buffer = append(codec.AppendUint(m.buffer[:0], eventCount), item...)
					item = m.buffer
				}
				m.input.add(newInputKey(location.Slot, index, part.Section), item)
				return cmp.Or(m.input.getError(), ctx.Err())
			})
			if err != nil {
				return err
			}
		}
		for _, s := range m.streams[c] {
			for _, charge := range s.UndecidedCharges {
				m.input.add(newInputKey(charge.GetOrderID().Slot, index, undecidedChargeSection), charge.Append(nil))
			}
			for _, record := range s.KeylessTransfers {
				m.input.add(newInputKey(record.GetOrderID().Slot, index, keylessTransferSection), record.Append(nil))
			}
			for _, record := range s.Undecided {
				if len(record.Request) > 0 && !isCreation(&record) {
					m.input.add(newInputKey(record.GetOrderID().Slot, index, undecidedSection), record.Append(nil))
				}
			}
		}
	}
	return m.sortCreations()
}

// visitIntactItems reports and skips the chunks that are missing or damaged.
func (m *merger) visitIntactItems(c *groupCopy, part *backupfile.Part, visit func(item []byte) error) error {
	for chunkIndex := range max(len(part.Chunks), 1) { // The feed of an earlier release's backup has no chunks of its own.
		single := *part
		single.Chunks = part.Chunks[chunkIndex:min(chunkIndex+1, len(part.Chunks))]
		var visitErr error
		err := c.source.directory.VisitItems(&single, func(item []byte) error {
			visitErr = visit(item)
			return visitErr
		})
		switch {
		case visitErr != nil:
			return visitErr
		case backupfile.IsDamagedChunk(err) && c.replica != nil: // The copies that this one has replaced were not read.
			return fmt.Errorf("%s: %w; dump that disk again, or leave the dump out", c.source.name, err)
		case backupfile.IsDamagedChunk(err):
			c.damagedSections = append(c.damagedSections, part.Section)
			m.corrections.add(DamagedSource, Correction{}, "%s in %s: some %s are unreadable: %v", c.span.Name, c.source.name, part.GetTable().GetSpec().Name, err)
		case err != nil:
			return fmt.Errorf("%s: %w", c.source.name, err)
		}
	}
	return nil
}

// attempt is what the sources know about one attempt of the current slot.
type attempt struct {
	id schema.OrderID
	// encoded is nil if no source has the record. The three following fields are decoded from it.
	encoded    []byte
	record     schema.Record
	operation  schema.Operation
	owner, key []byte
	// recordHolders are order groups' copies, and chargeHolders payment groups'.
	recordHolders, chargeHolders copySet
	// charge is the payment groups' row. chargeRefunds has the attempts of its refunds there, which format 1 left zero.
	charge        []byte
	chargeRefunds map[schema.AttemptID]bool
	// undecidedCharge is that of a payment group's prepare, or nil.
	undecidedCharge []byte
	// keylessTransfer is the request, without its key, of a transfer that an earlier release has prepared, or nil.
	keylessTransfer []byte
	// transferHolders are the participants' copies that store the transfer.
	transferHolders []*groupCopy
	isUndecided     bool
	// variants have other records with this ID, which two histories of the first release can both assign.
	variants []*attempt
	// feedPosition is zero unless an intact copy's feed has the event.
	feedPosition uint64
	// isKept means that the result has the record. order is then set for a refund, and refundStatus for its order.
	isKept       bool
	order        *attempt
	refundStatus *schema.RefundStatus
	// holdEnd is the kept checkout or release of a hold, or nil.
	holdEnd *attempt
}

func (a *attempt) isCommit(operation schema.Operation) bool {
	return a.encoded != nil && a.record.Code == schema.OK && a.operation == operation
}

// slotMerge has all items of one slot.
type slotMerge struct {
	*merger
	slot layout.Slot
	// copiesByKind has the copies that own the slot, in the order of merger.copies.
	copiesByKind map[layout.Kind][]*groupCopy
	// attempts is in the order of the first source that has each.
	attempts    []*attempt
	attemptByID map[schema.AttemptID]*attempt
	accounts    map[string]*ledger
	// slotSKUs are the elements of merger.skus that have a row or an adjustment in this slot.
	slotSKUs []*ledger
	request  schema.Request
}

func (m *merger) visitSlots(ctx context.Context, visit func(*slotMerge)) error {
	var s *slotMerge
	finishSlot := func() {
		if s != nil {
			visit(s)
		}
	}
	err := m.input.visitSorted(func(key sortKey, item []byte) (err error) {
		if slot := layout.Slot(key[0] >> 32); s == nil || s.slot != slot {
			finishSlot()
			s, err = m.newSlotMerge(slot, s)
			if err = cmp.Or(err, ctx.Err(), m.sorted.getError()); err != nil {
				return err
			}
		}
		copyIndex, section := int(uint32(key[0])), schema.Section(key[1])
		if err := s.addItem(copyIndex, section, item); err != nil {
			return fmt.Errorf("%s in %s has the invalid item %x in section %d: %w", m.copies[copyIndex].span.Name, m.copies[copyIndex].source.name, item, section, err)
		}
		return nil
	})
	if err == nil {
		finishSlot()
	}
	return err
}

// newSlotMerge takes the size of its maps from previous, which may be nil.
func (m *merger) newSlotMerge(slot layout.Slot, previous *slotMerge) (*slotMerge, error) {
	previous = cmp.Or(previous, &slotMerge{})
	s := &slotMerge{
		merger: m, slot: slot, copiesByKind: map[layout.Kind][]*groupCopy{},
		attemptByID: make(map[schema.AttemptID]*attempt, len(previous.attempts)), accounts: make(map[string]*ledger, len(previous.accounts)),
	}
	for _, c := range m.copies {
		if !c.span.ContainsSlot(slot) {
			continue
		}
		if s.copiesByKind[c.span.Kind] = append(s.copiesByKind[c.span.Kind], c); len(s.copiesByKind[c.span.Kind]) > maxCopyCount {
			return nil, fmt.Errorf("the sources have more than %d different copies of %s; leave out the oldest backups", maxCopyCount, c.span.Name)
		}
	}
	return s, nil
}

func (s *slotMerge) getAttempt(id schema.AttemptID) *attempt {
	a := s.attemptByID[id]
	if a == nil {
		a = &attempt{id: schema.OrderID{Slot: s.slot, Attempt: id}}
		s.attemptByID[id], s.attempts = a, append(s.attempts, a)
	}
	return a
}

// getCopySet returns the set of c alone, which must own the slot.
func (s *slotMerge) getCopySet(c *groupCopy) copySet {
	return 1 << max(slices.Index(s.copiesByKind[c.span.Kind], c), 0)
}

// addItem copies what it keeps of item, which its table's Locate has decoded.
func (s *slotMerge) addItem(copyIndex int, section schema.Section, item []byte) error {
	c := s.copies[copyIndex]
	switch section {
	case schema.RecordSection:
		record, _ := schema.DecodeRecord(item)
		a := s.findVariant(&record)
		err := s.setRecord(a, &record)
		a.recordHolders |= s.getCopySet(c)
		return err
	case schema.EventSection:
		reader := codec.NewReader(item)
		position := uint64(copyIndex)<<feedPositionBits | reader.ReadUint()
		entry, _ := schema.DecodeFeedEntry(reader.PeekRest())
		if a := s.getAttempt(entry.GetAttempt()); a.feedPosition == 0 && !c.isDamaged() && !c.isRejected {
			a.feedPosition = position
		}
	case schema.ChargeSection:
		charge, _ := schema.DecodeCharge(item)
		a := s.getAttempt(charge.Attempt)
		if a.chargeHolders |= s.getCopySet(c); a.charge == nil {
			a.charge = bytes.Clone(item)
		}
	case undecidedChargeSection:
		charge, _ := schema.DecodeCharge(item)
		s.getAttempt(charge.Attempt).undecidedCharge = bytes.Clone(item)
	case keylessTransferSection:
		record, _ := schema.DecodeRecord(item)
		s.getAttempt(record.Attempt).keylessTransfer = bytes.Clone(record.Request)
		return s.request.Decode(record.Request)
	case schema.RefundSection:
		refund, _ := schema.DecodeRefundRow(item)
		s.getAttempt(refund.Order.Attempt).addChargeRefund(refund.Attempt)
	case schema.TransferSection:
		transfer, _ := schema.DecodeTransfer(item)
		a, err := s.addRecord(&transfer.Record)
		if !slices.Contains(a.transferHolders, c) {
			a.transferHolders = append(a.transferHolders, c)
		}
		return err
	case undecidedSection:
		record, _ := schema.DecodeRecord(item)
		a, err := s.addRecord(&record)
		a.isUndecided = true
		return err
	case schema.RowSection:
		row, _ := schema.DecodeRow(item)
		s.addRow(c, &row)
	case createdRowSection:
		row, _ := schema.DecodeRow(item)
		s.getAccount(row.Name).createdQuantity = new(row.Quantity)
	case undecidedRowSection:
		row, _ := schema.DecodeRow(item)
		s.getAccount(row.Name).undecidedQuantity = new(row.Quantity)
	default:
		return errors.New("salvage has no rule for that section")
	}
	return nil
}

// findVariant returns the attempt that has record, or else one without a record.
func (s *slotMerge) findVariant(record *schema.Record) *attempt {
	hasRecord := func(a *attempt) bool {
		return a.record.Code == record.Code && bytes.Equal(a.record.Request, record.Request)
	}
	first := s.getAttempt(record.Attempt)
	if first.encoded == nil || hasRecord(first) {
		return first
	}
	if i := slices.IndexFunc(first.variants, hasRecord); i >= 0 {
		return first.variants[i]
	}
	first.variants = append(first.variants, &attempt{id: first.id})
	return first.variants[len(first.variants)-1]
}

func (s *slotMerge) addRecord(record *schema.Record) (*attempt, error) {
	a := s.getAttempt(record.Attempt)
	return a, s.setRecord(a, record)
}

// setRecord keeps the first record of a.
func (s *slotMerge) setRecord(a *attempt, record *schema.Record) error {
	if a.encoded != nil {
		return nil
	}
	a.encoded = record.Append(make([]byte, 0, len(record.Request)+len(record.SKU)+32))
	a.record, _ = schema.DecodeRecord(a.encoded)
	a.operation, a.owner, a.key = schema.PeekKey(a.record.Request)
	return s.request.Decode(a.record.Request)
}

// decodeRequest returns a result that is valid until its next call.
func (s *slotMerge) decodeRequest(a *attempt) *schema.Request {
	_ = s.request.Decode(a.record.Request) // addRecord has decoded it.
	return &s.request
}
