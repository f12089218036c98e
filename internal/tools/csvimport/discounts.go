package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// saleDatePattern matches normalized headings such as WooCommerce's "Date sale price starts" and date_on_sale_from.
var saleDatePattern = regexp.MustCompile(`sale.*(start|begin|end|from|until|date)|date.*sale`)

// shopDiscounts finds the columns about discounts in a shop's export that an import would drop or misread.
type shopDiscounts struct {
	// priceIndex is that of an ignored "Sale price", or -1.
	priceIndex  int
	dateIndexes []int
	// undiscountedRowNumbers has, by the value of on_sale, a row without a sale price, or 0.
	undiscountedRowNumbers [2]int
}

// ignoreUntimedSalePrice leaves out a shop's "Sale price" if no other column is of a sale and --column does not name it.
func (t *table) ignoreUntimedSalePrice() {
	t.discounts.priceIndex = -1
	if t.isRequested(salePriceField) || max(t.indexes[saleStartField], t.indexes[saleEndField], t.indexes[saleLimitField]) >= 0 {
		return
	}
	t.discounts.priceIndex, t.indexes[salePriceField] = t.indexes[salePriceField], -1
	for index, heading := range t.header {
		if t.discounts.priceIndex >= 0 && saleDatePattern.MatchString(normalizeHeading(heading)) {
			t.discounts.dateIndexes = append(t.discounts.dateIndexes, index)
		}
	}
}

// isRequested reports whether --column names the heading of an optional field.
func (t *table) isRequested(field field) bool {
	return slices.ContainsFunc(t.columns, func(c column) bool { return c.field == field && !c.isOptional })
}

// checkDiscount refuses a record whose ignored sale price has a date, and collects the evidence for checkDiscountFlag.
func (t *table) checkDiscount(r *row) error {
	if strings.TrimSpace(t.getRawCell(max(t.discounts.priceIndex, t.indexes[salePriceField]))) == "" {
		t.discounts.undiscountedRowNumbers[r.values[onSaleField]] = r.number
		return nil
	}
	for _, index := range t.discounts.dateIndexes {
		if date := strings.TrimSpace(t.getRawCell(index)); date != "" {
			return fmt.Errorf("row %d schedules a sale, with %.50q in the column %q; to import it, name its times with --column sale_starts_at=... "+
				"and --column sale_ends_at=..., and give each its zone; to import no sale, delete those columns", r.number, date, t.header[index])
		}
	}
	return nil
}

// checkDiscountFlag refuses an on_sale that may mean "discounted": it is false in every row without a sale price. A file
// with the heading sale_starts_at was written for this program.
func (t *table) checkDiscountFlag() error {
	hasOwnHeadings := t.indexes[saleStartField] >= 0 && !t.isRequested(saleStartField)
	rowNumbers := t.discounts.undiscountedRowNumbers
	if hasOwnHeadings || t.isRequested(onSaleField) || max(t.discounts.priceIndex, t.indexes[salePriceField]) < 0 || rowNumbers[0] == 0 || rowNumbers[1] != 0 {
		return nil
	}
	return fmt.Errorf("the column %q may mean discounted, because it is false in every row without a sale price, such as row %d; on_sale false means that "+
		"a SKU cannot be bought, so delete the column, or confirm it with --column on_sale=%[1]q", t.header[t.indexes[onSaleField]], rowNumbers[0])
}
