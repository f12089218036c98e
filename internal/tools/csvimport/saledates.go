package csvimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The cells decide whether a column dates a sale. These patterns add what cells cannot show.
var (
	// saleHeadingPattern matches the words of a heading about the sale, also if they have no separator.
	saleHeadingPattern = regexp.MustCompile(`\b(date|on)*(sale([^s]|$|start)|special ?(price|from|to))`)
	// A past date can be a start or an end, and a cell such as 46419 or Friday can be a date or not.
	startHeadingPattern = regexp.MustCompile(`(\b|sale|price)(start|begin|from)`)
	endHeadingPattern   = regexp.MustCompile(`(\b|sale|price)(end|until|to\b)`)
	dateHeadingPattern  = regexp.MustCompile(`(\b|sale|price)date`)
	// otherDateHeadings are the normalized headings of other future dates in the exports of Google Merchant and Magento.
	otherDateHeadings = []string{"expirationdate", "availabilitydate", "newfromdate", "newtodate", "newsfromdate", "newstodate", "customdesignfrom", "customdesignto"}
)

// maxDayLength after its local start, a day has passed in every time zone.
const maxDayLength = 48 * time.Hour

// dateColumn is an ignored column beside an ignored sale price.
type dateColumn struct {
	index int
	// The heading names a sale, and perhaps its start, its end, or a date of it.
	isOfSale, isStart, isEnd, isDate bool
	// hasUndiscountedDate shows that the column's dates do not depend on a discount.
	hasUndiscountedDate bool
	// pendingError refuses the file unless hasUndiscountedDate is set at its end.
	pendingError error
}

func (t *table) listDateColumns() (columns []dateColumn) {
	for index, heading := range t.header {
		if index == t.discounts.priceIndex || slices.Contains(t.indexes[:], index) || slices.Contains(otherDateHeadings, normalizeHeading(heading)) {
			continue
		}
		c := dateColumn{index: index}
		if words := strings.ToLower(strings.Join(wordPattern.FindAllString(heading, -1), " ")); saleHeadingPattern.MatchString(words) {
			c.isOfSale, c.isStart, c.isDate = true, startHeadingPattern.MatchString(words), dateHeadingPattern.MatchString(words)
			c.isEnd = !c.isStart && endHeadingPattern.MatchString(words)
		}
		columns = append(columns, c)
	}
	return columns
}

// recordUndiscountedDates takes a record without a discount.
func (t *table) recordUndiscountedDates() {
	for i := range t.discounts.dateColumns {
		c := &t.discounts.dateColumns[i]
		c.hasUndiscountedDate = c.hasUndiscountedDate || len(findDates(t.getRawCell(c.index))) > 0
	}
}

// checkSaleDates refuses a record with a discount if a column of the sale has a future date, or dates a sale without a past end.
// A future date in another column is left to checkSaleDateColumns.
func (t *table) checkSaleDates() error {
	now, hasEnded := time.Now(), false
	var openSaleError error
	for i := range t.discounts.dateColumns {
		c := &t.discounts.dateColumns[i]
		cell := strings.TrimSpace(t.getRawCell(c.index))
		if cell == "" || !c.isOfSale && (c.hasUndiscountedDate || c.pendingError != nil) {
			continue
		}
		dates := findDates(cell)
		isAfter := func(limit time.Time) bool {
			return slices.ContainsFunc(dates, func(date cellDate) bool { return date.latest.After(limit) })
		}
		isEnd := c.isEnd || len(dates) > 1
		switch {
		case !c.isOfSale:
			if slices.ContainsFunc(dates, func(date cellDate) bool { return date.isSurelyAfter(now) }) {
				c.pendingError = t.newScheduledSaleError(c.index)
			}
		case isAfter(now):
			return t.newScheduledSaleError(c.index)
		case isEnd && len(dates) > 0 && !isAfter(now.Add(-maxDayLength)):
			hasEnded = true
		case c.isStart || isEnd || c.isDate && len(dates) == 0 && strings.ContainsAny(cell, "123456789"):
			openSaleError = cmp.Or(openSaleError, t.newScheduledSaleError(c.index))
		case isAfter(now.AddDate(0, 0, -1)): // Today is also the date of a product's last purchase.
			c.pendingError = cmp.Or(c.pendingError, t.newScheduledSaleError(c.index))
		}
	}
	if hasEnded {
		return nil
	}
	return openSaleError
}

// checkSaleDateColumns refuses a column that has a date which has not passed, and has dates only in rows with a discount.
func (t *table) checkSaleDateColumns() error {
	for _, c := range t.discounts.dateColumns {
		if c.pendingError != nil && !c.hasUndiscountedDate {
			return c.pendingError
		}
	}
	return nil
}

func (t *table) newScheduledSaleError(index int) error {
	return fmt.Errorf("row %d schedules a sale, with %.50q in the column %q; to import it, name its times with --column sale_starts_at=... and "+
		"--column sale_ends_at=..., and give each its zone; to import no sale, delete the column %q",
		t.rowNumber, strings.TrimSpace(t.getRawCell(index)), t.header[index], t.header[t.discounts.priceIndex])
}
