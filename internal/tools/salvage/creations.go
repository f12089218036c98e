package salvage

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Until the decision of an account creation is delivered, only the order group has its commit, and only the payment group's
// prepare has its rows.

// creationID is unique, unlike an attempt's ID alone.
type creationID struct {
	coordinator layout.GroupID
	attempt     schema.AttemptID
}

// creation is prepared in some payment group's copy.
type creation struct {
	request     []byte
	participant schema.GroupSpan
	// isSelected means that one of salvageRun.copies has the prepare, and so that no other has resolved it.
	isSelected, isCommitted bool
}

func isCreation(record *schema.Record) bool {
	return len(record.Request) > 0 && schema.PeekOperation(record.Request) == schema.CreateAccounts
}

// indexCreations also takes the copies that are not read, because a prepare is no write that the others must have.
func (m *merger) indexCreations() {
	m.creations = map[creationID]*creation{}
	for _, c := range m.allCopies {
		if c.replica == nil {
			continue
		}
		for _, stream := range c.replica.Streams {
			for _, record := range stream.Undecided {
				if id := (creationID{stream.Coordinator, record.Attempt}); isCreation(&record) && (m.creations[id] == nil || !m.creations[id].isSelected) {
					m.creations[id] = &creation{request: record.Request, participant: c.span, isSelected: slices.Contains(m.copies, c)}
				}
			}
		}
	}
}

// addCreationRecord takes a record from the order group's dump c.
func (m *merger) addCreationRecord(c *groupCopy, record *schema.Record) {
	prepared := m.creations[creationID{c.replica.ID, record.Attempt}]
	if prepared == nil || record.Code != schema.OK || c.isRejected {
		return
	}
	// A participant that has resolved it under a later leader has the rows, unless it was aborted.
	entry, isInTail := c.tailRecords[record.Attempt]
	isResolved := isInTail && slices.ContainsFunc(m.allCopies, func(other *groupCopy) bool {
		return other.span == prepared.participant && !other.isDamaged() && hasResolved(other, c.replica.ID, record.Attempt, entry)
	})
	prepared.isCommitted = prepared.isCommitted || !isResolved
}

// sortCreations must follow the order groups' records.
func (m *merger) sortCreations() error {
	var request schema.Request
	for id, prepared := range m.creations {
		section := createdRowSection
		if !prepared.isCommitted {
			section = undecidedRowSection
		}
		if err := request.Decode(prepared.request); err != nil {
			return fmt.Errorf("%s has the invalid prepare %x for attempt %v: %w", prepared.participant.Name, prepared.request, id.attempt, err)
		}
		for _, row := range request.Rows {
			if prepared.isCommitted || prepared.isSelected {
				m.input.add(newInputKey(layout.HashSlot(row.Name), 0, section), row.Append(nil))
			}
		}
	}
	return m.input.getError()
}

// applyCreation takes an account that no source has. No deposit can have opened it first: the two would have been contended.
func (s *slotMerge) applyCreation(l *ledger) {
	switch {
	case l.createdQuantity != nil:
		l.row.Quantity, l.row.Supplied, l.isReferenced = *l.createdQuantity, *l.createdQuantity, true
		s.corrections.add(RowRecovered, l.newCorrection(l.row.Quantity), "the payment group lacked the creation of the account %q with the balance %d", l.row.Name, l.row.Quantity)
	case l.undecidedQuantity != nil:
		s.corrections.add(UndecidedCreation, l.newCorrection(*l.undecidedQuantity),
			"the creation of the account %q with the balance %d was prepared, but no source has its decision, so it is not applied", l.row.Name, *l.undecidedQuantity)
	}
}
