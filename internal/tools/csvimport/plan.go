package csvimport

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"heathmoor.example/checkoutdb/internal/base/concurrent"
)

// lookupRowCount makes the names and cells of that many rows fit in one request.
const lookupRowCount = 2500

// match is the stored row, if any, that a file's row names.
type match struct {
	storedRow
	exists bool
	// similarName is a stored name that looks like the row's, and is neither its cell nor its name.
	similarName string
	// longerName is a stored name that starts with the row's, if that may have been cut.
	longerName string
}

// change is an existing row whose values differ from the file's.
type change struct {
	row     *row
	stored  storedRow
	columns []column
	// inheritsLimit means that the update sets a sale, and that the file has no sale_purchase_limit.
	inheritsLimit bool
}

const conflictFormat = "%s is %s in the cluster and %s in the file"

// describe applies format to the name, the stored value and the file's value of each column.
func (c change) describe(format string) string {
	var parts []string
	for _, column := range c.columns {
		parts = append(parts, fmt.Sprintf(format, column.name, column.formatValue(c.stored.values[column.field]), column.formatValue(c.row.values[column.field])))
	}
	return fmt.Sprintf("row %d, %q: %s", c.row.number, c.stored.name, strings.Join(parts, ", "))
}

// plan holds the writes that make the cluster agree with a file.
type plan struct {
	creations []*row
	updates   []change
	// ignoredStockCount is the number of existing SKUs whose stock an update leaves different from the file's.
	ignoredStockCount int
	// conflicts holds the differences that the import may not resolve.
	conflicts errorList
}

// matchRows returns the match of each row of f.
func (f *File) matchRows(ctx context.Context, store Store) ([]match, error) {
	var mutex sync.Mutex
	matches := make([]match, len(f.rows))
	addCandidate := func(stored storedRow) {
		if last := len(f.rows) - 1; f.mayEndWithinName && stored.name != f.rows[last].name && strings.HasPrefix(stored.name, f.rows[last].name) {
			mutex.Lock()
			matches[last].longerName = stored.name
			mutex.Unlock()
		}
		if index, isInFile := f.rowIndexes[normalizeName(stored.name)]; isInFile {
			mutex.Lock()
			defer mutex.Unlock()
			matches[index].addCandidate(&f.rows[index], stored)
		}
	}
	err := concurrent.RunForChunks(ctx, len(f.rows), lookupRowCount, func(ctx context.Context, first, end int) error {
		rows := f.rows[first:end]
		var names []string
		for _, r := range rows {
			names = append(names, r.name)
			if r.cell != r.name && validateName(r.cell) == nil {
				names = append(names, r.cell)
			}
		}
		return findRows(ctx, store, f.options.Kind, names, addCandidate)
	})
	// The slot depends on a name's exact bytes, so only a scan shows that no stored name looks like a new one.
	if err == nil && (f.mayEndWithinName || slices.ContainsFunc(matches, func(m match) bool { return !m.exists })) {
		err = scanRows(ctx, store, f.options.Kind, addCandidate)
	}
	if err != nil {
		return nil, fmt.Errorf("read the stored %s: %w", f.options.Kind, err)
	}
	return matches, nil
}

// addCandidate prefers the exact cell of r to its name, in whichever order they arrive.
func (m *match) addCandidate(r *row, stored storedRow) {
	switch {
	case stored.name == r.cell, stored.name == r.name && !m.exists:
		m.storedRow, m.exists = stored, true
	case stored.name != r.name:
		m.similarName = stored.name
	}
}

func (f *File) buildPlan(ctx context.Context, store Store) (*plan, error) {
	matches, err := f.matchRows(ctx, store)
	if err != nil {
		return nil, err
	}
	p := new(plan)
	canCreate := !f.options.IsUpdate || f.hasField(priceField) && f.hasField(quantityField)
	for i, m := range matches {
		r := &f.rows[i]
		switch {
		case m.longerName != "":
			p.conflicts.add("row %d, %q: the row is short, and the file may be cut within the name %q; if it is complete, end it with a line break", r.number, r.name, m.longerName)
		case m.exists:
			f.compareRow(r, m.storedRow, p)
		case m.similarName != "":
			p.conflicts.add("row %d, %+q: the cluster has %+q, which looks the same; write the name exactly so, in quotes", r.number, r.name, m.similarName)
		case hasInvisibleCharacter(r.name):
			p.conflicts.add("row %d, %+q: the new name contains an invisible character; type it again", r.number, r.name)
		case canCreate && r.stockError != "":
			p.conflicts.add("%s; the SKU %q does not exist, and creating it needs its stock", r.stockError, r.name)
		case canCreate:
			p.creations = append(p.creations, r)
		default:
			p.conflicts.add("row %d, %q: the SKU does not exist, and creating it needs the columns price and stock", r.number, r.name)
		}
	}
	return p, nil
}

func (f *File) compareRow(r *row, stored storedRow, p *plan) {
	update := change{row: r, stored: stored}
	for _, c := range f.valueColumns {
		value := r.values[c.field]
		switch {
		case c.field == quantityField && r.stockError != "":
			p.ignoredStockCount++
		case value == stored.values[c.field]:
		case c.field == limitField && r.lacksCell[c.field]:
			p.conflicts.add("row %d, %q: the row has no purchase_limit cell, and the stored limit is %d; repeat it, or add an empty cell to remove it with --update",
				r.number, stored.name, stored.values[limitField])
		case c.field.isOfSale() && r.lacksCell[c.field]:
			p.conflicts.add("row %d, %q: the row has no %s cell, and the stored value is %s; repeat it, or add an empty cell to remove it with --update",
				r.number, stored.name, c.name, c.formatValue(stored.values[c.field]))
		case c.field != quantityField:
			update.columns = append(update.columns, c)
		case value == stored.supplied: // Only sales have changed the row since this file was imported.
		case f.options.IsUpdate:
			p.ignoredStockCount++
		case f.options.Kind == Accounts:
			p.conflicts.add("%s; change it with a deposit or a withdrawal", change{row: r, stored: stored, columns: []column{c}}.describe(conflictFormat))
		default:
			p.conflicts.add("%s; change it with an adjustment, or pass --update to keep it", change{row: r, stored: stored, columns: []column{c}}.describe(conflictFormat))
		}
	}
	var limitError error
	if update.inheritsLimit = update.changesSale() && !f.hasField(saleLimitField) && r.values.getSale() != nil; update.inheritsLimit {
		limitError = inheritLimit(r.values.getSale(), stored.values.getSale())
	}
	switch {
	case len(update.columns) == 0:
	case !f.options.IsUpdate:
		p.conflicts.add("%s; pass --update to change it", update.describe(conflictFormat))
	case limitError != nil:
		p.conflicts.add("row %d, %q: %v", r.number, stored.name, limitError)
	default:
		p.updates = append(p.updates, update)
	}
}
