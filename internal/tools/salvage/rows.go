package salvage

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// ledger is an account or a SKU, with what the kept records say about it.
type ledger struct {
	kind layout.Kind
	// row is that of base, the first copy that has it. Without a base it has only Name.
	row  schema.Row
	base *groupCopy
	// isReferenced means that a kept record needs the row to exist.
	isReferenced bool
	// outflow is what orders and active holds have taken and no refund has returned. writtenOff is the part of it that was refunded without restock.
	outflow, writtenOff int64
	// supplyChange is what row.Supplied lacks.
	supplyChange int64
	// transfers ascend, and are dropped with their slot.
	transfers []*attempt
	// oldestBackup is the last backup after base that has the row, or nil. oldestSupplied is its value there.
	oldestBackup   *groupCopy
	oldestSupplied int64
	// createdQuantity and undecidedQuantity are nil, or the balance in a prepared creation with and without a commit.
	createdQuantity, undecidedQuantity *int64
	// lastPrice is that of a SKU's latest sale.
	lastPrice, lastSoldAt int64
}

func (l *ledger) describe() string {
	if l.kind == layout.Payment {
		return fmt.Sprintf("the balance of %q", l.row.Name)
	}
	return fmt.Sprintf("the stock of %q", l.row.Name)
}

func (l *ledger) newCorrection(amount int64) Correction {
	if l.kind == layout.Payment {
		return Correction{CustomerID: string(l.row.Name), Amount: amount}
	}
	return Correction{SKU: string(l.row.Name), Amount: amount}
}

func getLedger(ledgers map[string]*ledger, kind layout.Kind, name []byte) *ledger {
	l := ledgers[string(name)]
	if l == nil {
		l = &ledger{kind: kind, row: schema.Row{Name: bytes.Clone(name)}}
		ledgers[string(name)] = l
	}
	return l
}

func (s *slotMerge) getAccount(name []byte) *ledger {
	return getLedger(s.accounts, layout.Payment, name)
}

func (s *slotMerge) getSKU(name []byte) *ledger { return getLedger(s.skus, layout.Inventory, name) }

// getSlotLedger returns an account or a SKU of the current slot.
func (s *slotMerge) getSlotLedger(kind layout.Kind, name []byte) *ledger {
	if kind == layout.Payment {
		return s.getAccount(name)
	}
	l := s.getSKU(name)
	if l.base == nil && len(l.transfers) == 0 {
		s.slotSKUs = append(s.slotSKUs, l)
	}
	return l
}

func (s *slotMerge) addRow(c *groupCopy, row *schema.Row) {
	l := s.getSlotLedger(c.span.Kind, row.Name)
	if l.base != nil {
		if s.compareAttributes(l, c, row); c.replica == nil {
			l.oldestBackup, l.oldestSupplied = c, row.GetUnwrappedSupplied()
		}
		return
	}
	row.Name, l.base = l.row.Name, c
	l.row = *row
	if first := s.copiesByKind[l.kind][0]; first != c {
		s.corrections.add(RowRecovered, l.newCorrection(0), "%s is from %s, because %s lacks the row", l.describe(), c.source.name, first.source.name)
	}
}

func describeAttributes(row *schema.Row) string {
	limit := "no purchase_limit"
	if row.PurchaseLimit != schema.NoPurchaseLimit {
		limit = fmt.Sprintf("purchase_limit %d", row.PurchaseLimit)
	}
	text := fmt.Sprintf("price %d, on_sale %t and %s", row.Price, row.OnSale, limit)
	if sale := row.Sale; sale != nil {
		text += fmt.Sprintf(", with a sale at %d from %s to %s", sale.Price, formatTime(sale.StartsAt), formatTime(sale.EndsAt))
	}
	return text
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339Nano)
}

// compareAttributes takes the row of a copy that follows l.base. A Version is random, so only the copies' positions order two patches.
func (s *slotMerge) compareAttributes(l *ledger, c *groupCopy, row *schema.Row) {
	if row.Price == l.row.Price && row.OnSale == l.row.OnSale && row.PurchaseLimit == l.row.PurchaseLimit && row.Sale.Equal(l.row.Sale) {
		return
	}
	isOrdered := isAsRecent(l.base, c)
	if !isOrdered {
		s.differences.addItem(l.base, c, func() string { return fmt.Sprintf("%s for SKU %q", describeAttributes(&l.row), row.Name) })
		s.differences.addItem(c, l.base, func() string { return describeAttributes(row) })
	}
	if !isOrdered || l.base.replica == nil { // Otherwise the group's own disk has a later patch, which is no correction.
		s.corrections.add(AttributesChosen, l.newCorrection(0), "SKU %q has %s from %s, not %s from %s",
			row.Name, describeAttributes(&l.row), l.base.source.name, describeAttributes(row), c.source.name)
	}
}

func (s *slotMerge) finishSlotRows() {
	for _, l := range s.slotSKUs {
		s.settleTransfers(l)
		l.transfers = nil
	}
	for _, name := range slices.Sorted(maps.Keys(s.accounts)) {
		l := s.accounts[name]
		if l.base == nil {
			s.applyCreation(l)
		}
		if l.base != nil || l.isReferenced {
			s.settleTransfers(l)
			if l.base == nil && l.createdQuantity == nil {
				s.corrections.add(RowRecovered, l.newCorrection(0), "no source has the account %q, which records name; it lacks its initial balance, if it had one", name)
			}
			s.finishRow(l)
			s.report.AccountCount++
		}
	}
}

// finishSKUs gives every SKU a new version. A patch that all sources have lost may have replaced the stored one, which would repeat.
func (m *merger) finishSKUs() {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	for _, name := range slices.Sorted(maps.Keys(m.skus)) {
		l := m.skus[name]
		if l.base == nil && !l.isReferenced {
			continue
		}
		if l.base == nil {
			l.row.Price, l.row.PurchaseLimit = l.lastPrice, schema.NoPurchaseLimit
			m.corrections.add(RowRecovered, l.newCorrection(0),
				"no source has the SKU %q, which records name; it is not on sale, has the price %d, and lacks its initial stock", name, l.lastPrice)
		}
		l.row.Version, l.row.WrittenOff = schema.NewVersion(random), l.writtenOff&schema.MaxAmount
		m.finishRow(l)
		m.report.SKUCount++
	}
}

// computeQuantity returns what the records leave, which can be out of range.
func (l *ledger) computeQuantity() int64 {
	return l.row.Quantity + l.supplyChange - schema.ToSigned(l.outflow-(l.row.Supplied-l.row.Quantity))
}

func (m *merger) finishRow(l *ledger) {
	row, quantity := &l.row, l.computeQuantity()
	if quantity != row.Quantity {
		m.corrections.add(QuantityCorrected, l.newCorrection(quantity-row.Quantity), "%s changes from %d to %d", l.describe(), row.Quantity, quantity)
	}
	row.Quantity = min(max(quantity, 0), schema.MaxAmount)
	if row.Quantity != quantity {
		m.compensate(l, row.Quantity-quantity)
	}
	row.Supplied = (row.Supplied + l.supplyChange + row.Quantity - quantity) & schema.MaxAmount
	m.buffer = row.Append(m.buffer[:0])
	m.emitItem(l.kind, schema.RowSection, layout.HashSlot(row.Name), schema.OrderID{}, m.buffer)
}

// compensate writes the record that brings a row back into its range, as an operator's deposit, withdrawal or adjustment would.
func (m *merger) compensate(l *ledger, amount int64) {
	id := schema.NewOrderID(l.row.Name, m.nextAttempt)
	m.nextAttempt.Sequence++
	request := schema.Request{Operation: schema.Deposit, Owner: l.row.Name, Key: []byte("salvage-" + id.String()), Amount: amount}
	if l.kind == layout.Inventory {
		request.Operation = schema.Adjustment
	} else if amount < 0 {
		request.Operation, request.Amount = schema.Withdrawal, -amount
	}
	record := schema.Record{Attempt: id.Attempt, CreatedAt: m.now.UnixMilli(), Request: request.Append(nil)}
	m.emitItem(layout.Order, schema.RecordSection, id.Slot, id, record.Append(nil))
	m.emitTransfer(l.kind, l.row.Name, &record)
	correction := l.newCorrection(amount)
	correction.Key = string(request.Key)
	m.corrections.add(Compensation, correction, "%s would be %d, so a new %s of %d with the key %q makes it %d",
		l.describe(), l.row.Quantity-amount, operationNames[request.Operation], request.Amount, request.Key, l.row.Quantity)
}
