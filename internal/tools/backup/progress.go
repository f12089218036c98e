package backup

import (
	"fmt"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Progress is that of a running backup or restore. Any goroutine may read it.
type Progress struct {
	mutex     sync.Mutex
	itemCount int64
	// fractions has the completed share of each task.
	fractions map[any]float64
}

// Get returns the number of copied items, and an estimate of the completed share.
func (p *Progress) Get() (itemCount int64, fraction float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, taskFraction := range p.fractions {
		fraction += taskFraction / float64(len(p.fractions))
	}
	return p.itemCount, fraction
}

func (p *Progress) addItems(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.itemCount += int64(count)
}

func (p *Progress) update(task any, newItemCount int, fraction float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.fractions == nil {
		p.fractions = map[any]float64{}
	}
	p.itemCount, p.fractions[task] = p.itemCount+int64(newItemCount), fraction
}

// Summary describes a backup that was written or restored.
type Summary struct {
	// CreatedAt is a time before which every acknowledged write is in the backup.
	CreatedAt time.Time `json:"created_at"`
	// OutcomeCount counts the idempotency keys: orders, declines and other keyed writes.
	OutcomeCount int64 `json:"outcome_count"`
	ChargeCount  int64 `json:"charge_count"`
	AccountCount int64 `json:"account_count"`
	SKUCount     int64 `json:"sku_count"`
	TotalBytes   int64 `json:"total_bytes"`
	// CopiedBytes is the part of TotalBytes that this run wrote or restored.
	CopiedBytes int64 `json:"copied_bytes"`
}

func (m *manifest) summarize() *Summary {
	s := &Summary{CreatedAt: m.CreatedAt}
	for _, p := range m.Parts {
		for _, c := range p.Chunks {
			s.TotalBytes += c.Size
			switch {
			case p.Section == schema.RecordSection:
				s.OutcomeCount += c.ItemCount
			case p.Section == schema.ChargeSection:
				s.ChargeCount += c.ItemCount
			case p.Kind == layout.Inventory:
				s.SKUCount += c.ItemCount
			case p.Section == schema.RowSection:
				s.AccountCount += c.ItemCount
			}
		}
	}
	s.CopiedBytes = s.TotalBytes
	return s
}

// FormatText returns the summary for a terminal.
func (s *Summary) FormatText() string {
	return fmt.Sprintf("Copied %.1f of %.1f MB. The backup of %s has %d outcomes, %d charges, %d accounts and %d SKUs.\n",
		float64(s.CopiedBytes)/1e6, float64(s.TotalBytes)/1e6, s.CreatedAt.Format(time.RFC3339), s.OutcomeCount, s.ChargeCount, s.AccountCount, s.SKUCount)
}
