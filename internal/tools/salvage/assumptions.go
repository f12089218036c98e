package salvage

import (
	"fmt"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Participants of earlier releases kept no record of a transfer, so two histories with different balances or keys can leave
// the same sources. Only the operator's own records tell them apart. A result that assumes one of them needs consent.

// maxListedAssumptionCount bounds the error message. The report has all.
const maxListedAssumptionCount = 10

type assumptions struct {
	count   int
	details []string
	// keylessCopies may have a transfer whose key is in no source.
	keylessCopies map[*groupCopy]bool
}

// addAssumption is correctionWriter.add for a line that the sources do not prove.
func (m *merger) addAssumption(kind Kind, c Correction, format string, arguments ...any) {
	m.corrections.add(kind, c, format, arguments...)
	if m.assumptions.count++; m.assumptions.count <= maxListedAssumptionCount {
		m.assumptions.details = append(m.assumptions.details, string(kind)+": "+fmt.Sprintf(format, arguments...))
	}
}

func (m *merger) checkAssumptions() error {
	if m.assumptions.count == 0 || m.AcceptsUnverifiedTransfers {
		return nil
	}
	return fmt.Errorf("the sources do not prove the deposits, withdrawals and adjustments of an earlier release; the first %d of %d cases are:\n%s\n"+
		"add later disks or backups, or pass --accept-unverified-transfers and compare the report with your own records before clients retry any write",
		len(m.assumptions.details), m.assumptions.count, strings.Join(m.assumptions.details, "\n"))
}

func (s *slotMerge) findKeylessCopies() {
	for _, kind := range []layout.Kind{layout.Inventory, layout.Payment} {
		for _, c := range s.copiesByKind[kind] {
			if !s.assumptions.keylessCopies[c] && s.mayLackKeysOf(c) {
				s.assumptions.keylessCopies[c] = true
				s.addAssumption(EarlierRelease, Correction{}, "%s in %s can have deposits, withdrawals or adjustments of an earlier release "+
					"that an order group has lost; their amounts are kept, and a retry of such a key applies it again", c.span.Name, c.source.name)
			}
		}
	}
}

// mayLackKeysOf reports whether the participant's copy c can have an unrecorded transfer that the slot's records lack.
func (s *slotMerge) mayLackKeysOf(c *groupCopy) bool {
	stream, hasLoss := s.findStream(c, earlierReleaseTerm), s.hasAcceptedLoss(c)
	if hasLoss || stream == nil || stream.LastUnrecordedTransfer == (schema.AttemptID{}) {
		return hasLoss
	}
	// An order group that has served in a later term, or after a resize, had all commits of the earlier ones.
	return !s.hasAllRecordsOf(c) && !slices.ContainsFunc(s.copiesByKind[layout.Order], func(orders *groupCopy) bool {
		servedTerm := orders.boundary.Term
		if orders.replica != nil {
			servedTerm = orders.replica.History.ServedTerm
		}
		return (orders.step > 0 || servedTerm > stream.LastUnrecordedTransfer.Term) && !orders.isRejected && !orders.lacksItemsOf(schema.RecordSection)
	})
}
