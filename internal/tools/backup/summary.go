package backup

import (
	"fmt"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

// Summary describes a point that was written, restored or listed.
type Summary struct {
	ID string `json:"id"`
	// CreatedAt is a time before which every acknowledged write is in the point.
	CreatedAt time.Time `json:"created_at,omitzero"`
	// OutcomeCount counts the idempotency keys: orders, declines and other keyed writes.
	OutcomeCount int64 `json:"outcome_count"`
	ChargeCount  int64 `json:"charge_count"`
	AccountCount int64 `json:"account_count"`
	SKUCount     int64 `json:"sku_count"`
	TotalBytes   int64 `json:"total_bytes"`
	// CopiedBytes is the part of TotalBytes that this run wrote or restored.
	CopiedBytes int64 `json:"copied_bytes"`
	// DivergentIDs are the directory's earlier points that may have writes that a new one lacks.
	DivergentIDs []string `json:"divergent_points,omitempty"`
	// NeedsSalvage means that restore accepts a new point only after salvage.
	NeedsSalvage bool `json:"needs_salvage,omitempty"`
}

// Summarize leaves CopiedBytes, DivergentIDs and NeedsSalvage unset.
func Summarize(m *backupfile.Manifest) *Summary {
	s := &Summary{ID: m.ID, CreatedAt: m.CreatedAt}
	for _, p := range m.Parts {
		for _, c := range p.Chunks {
			s.TotalBytes += c.Size
		}
		switch table := p.GetTable(); {
		case table == state.Outcomes:
			s.OutcomeCount += p.CountItems()
		case table == state.Charges:
			s.ChargeCount += p.CountItems()
		case table == state.Rows && p.Kind == layout.Inventory:
			s.SKUCount += p.CountItems()
		case table == state.Rows:
			s.AccountCount += p.CountItems()
		}
	}
	return s
}

// FormatText returns the summary for a terminal.
func (s *Summary) FormatText() string {
	text := fmt.Sprintf("Copied %.1f of %.1f MB. Point %s has %d outcomes, %d charges, %d accounts and %d SKUs.\n",
		float64(s.CopiedBytes)/1e6, float64(s.TotalBytes)/1e6, s.ID, s.OutcomeCount, s.ChargeCount, s.AccountCount, s.SKUCount)
	if len(s.DivergentIDs) > 0 {
		text += fmt.Sprintf("It is not known to have all writes of %s. Until prune-backups removes one side, restore needs --point.\n", strings.Join(s.DivergentIDs, ", "))
	}
	if s.NeedsSalvage {
		text += "The cluster has lost writes in only some groups, so the point needs salvage before a restore.\n"
	}
	return text
}
