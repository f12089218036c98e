package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// salePricePattern matches the normalized heading of a discounted price, which may end with its currency.
var salePricePattern = regexp.MustCompile(`^(variant|product)?(sales?|special|promo|discount(ed)?)price.{0,3}$`)

// shopDiscounts finds the columns about discounts in a shop's export that an import would drop or misread.
type shopDiscounts struct {
	// priceIndex is that of an ignored "Sale price", or -1.
	priceIndex int
	// compareIndex is that of Shopify's "Compare at price", which only a discounted row has, or -1.
	compareIndex int
	// dateColumns can date the sale at priceIndex.
	dateColumns []dateColumn
	// undiscountedRowNumbers has, by the value of on_sale, a row without a discount, or 0.
	undiscountedRowNumbers [2]int
}

// ignoreUntimedSalePrice leaves out a shop's "Sale price" if no other column is of a sale and --column does not name it.
func (t *table) ignoreUntimedSalePrice() {
	t.discounts.priceIndex = -1
	t.discounts.compareIndex = slices.IndexFunc(t.header, func(heading string) bool { return strings.Contains(normalizeHeading(heading), "compareatprice") })
	if t.isRequested(salePriceField) || max(t.indexes[saleStartField], t.indexes[saleEndField], t.indexes[saleLimitField]) >= 0 {
		return
	}
	t.discounts.priceIndex, t.indexes[salePriceField] = t.indexes[salePriceField], -1
	if t.discounts.priceIndex < 0 {
		t.discounts.priceIndex = slices.IndexFunc(t.header, func(heading string) bool { return salePricePattern.MatchString(normalizeHeading(heading)) })
	}
	if slices.Contains(t.indexes[:], t.discounts.priceIndex) {
		t.discounts.priceIndex = -1
	}
	if t.discounts.priceIndex >= 0 {
		t.discounts.dateColumns = t.listDateColumns()
	}
}

// isRequested reports whether --column names the heading of an optional field.
func (t *table) isRequested(field field) bool {
	return slices.ContainsFunc(t.columns, func(c column) bool { return c.field == field && !c.isOptional })
}

func (t *table) getDiscountIndex() int {
	if index := max(t.discounts.priceIndex, t.indexes[salePriceField]); index >= 0 {
		return index
	}
	return t.discounts.compareIndex
}

// hasDiscount allows for the shops that export 0 or the price in place of an empty cell.
func (t *table) hasDiscount(r *row, format NumberFormat) bool {
	cell := strings.TrimSpace(t.getRawCell(t.getDiscountIndex()))
	price, err := (&numberParser{NumberFormat: format}).parseMoney(cell)
	return cell != "" && (err != nil || price != 0 && price != r.values[priceField])
}

// checkDiscount refuses a record whose ignored sale is still to end, and collects the evidence for checkDiscountFlag and checkSaleDateColumns.
func (t *table) checkDiscount(r *row, format NumberFormat) error {
	if t.hasDiscount(r, format) {
		return t.checkSaleDates()
	}
	// WooCommerce's API exports a running sale's price as the price too.
	if strings.ContainsAny(t.getRawCell(t.discounts.priceIndex), "123456789") {
		for _, c := range t.discounts.dateColumns {
			isPending := func(date cellDate) bool {
				return date.isSurelyAfter(time.Now()) || c.isStart && date.latest.After(time.Now()) || c.isEnd && date.latest.After(time.Now().Add(-maxDayLength))
			}
			if c.isOfSale && slices.ContainsFunc(findDates(t.getRawCell(c.index)), isPending) {
				return t.newScheduledSaleError(c.index)
			}
		}
	}
	t.discounts.undiscountedRowNumbers[r.values[onSaleField]] = r.number
	t.recordUndiscountedDates()
	return nil
}

// checkDiscountFlag refuses an on_sale that may mean "discounted": it is false in every row without a discount. A file
// with the heading sale_starts_at was written for this program.
func (t *table) checkDiscountFlag() error {
	hasOwnHeadings := t.indexes[saleStartField] >= 0 && !t.isRequested(saleStartField)
	rowNumbers := t.discounts.undiscountedRowNumbers
	if hasOwnHeadings || t.isRequested(onSaleField) || t.getDiscountIndex() < 0 || rowNumbers[0] == 0 || rowNumbers[1] != 0 {
		return nil
	}
	return fmt.Errorf("the column %q may mean discounted, because it is false in every row without a discount, such as row %d; on_sale false means that "+
		"a SKU cannot be bought, so delete the column, or confirm it with --column on_sale=%[1]q", t.header[t.indexes[onSaleField]], rowNumbers[0])
}
