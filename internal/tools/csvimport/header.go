package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	// wordPattern splits "Low stock", "low_stock" and "lowStock" alike.
	wordPattern = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+`)
	// otherQuantityWords make a heading that has a column's keyword name something else, as in "Compare at price".
	otherQuantityWords = []string{
		"compare", "cost", "wholesale", "supplier", "vendor", "msrp", "rrp", "old", "previous", "was", "sale", "measure",
		"low", "min", "minimal", "minimum", "max", "maximum", "safety", "reorder", "reserved", "incoming", "sold", "pack",
		"value", "id", "code", "status", "date", "location", "manage", "track", "credit",
	}
	// otherNameWords make a heading name another row, or something else about this one.
	otherNameWords = []string{"parent", "supplier", "vendor", "manufacturer", "old", "previous", "related", "name", "description", "type", "status"}
)

// currencyColumn matches the headings of a row's currency. The words of its name do not count as other quantities.
var currencyColumn = column{name: "sale_credit_currency_code_id", keywords: []string{"currency"}}

// normalizeHeading makes "Customer ID", "customer-id" and "customerId" equal.
func normalizeHeading(heading string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, heading)
}

func hasUndecodableByte(text string) bool { return strings.ContainsRune(text, utf8.RuneError) }

// getRatioDenominator returns 100 if heading has a percent sign of any script or width, likewise for smaller ratios, or else 1.
func getRatioDenominator(heading string) int {
	switch {
	case strings.ContainsAny(heading, "%\uff05\ufe6a\u066a"):
		return 100
	case strings.ContainsAny(heading, "\u2030\u0609"):
		return 1000
	case strings.ContainsAny(heading, "\u2031\u060a"):
		return 10000
	}
	return 1
}

// hasSameSymbols reports whether heading has the symbols of name and no others, except the currency of an amount of money.
// "Stock $", "Stock ±" and "Price %" are other quantities than "Stock" and "Price".
func (c column) hasSameSymbols(name, heading string) bool {
	isMissing := func(character rune) bool {
		return unicode.IsSymbol(character) && !strings.ContainsRune(heading, character)
	}
	isAdded := func(character rune) bool {
		isIgnored := character == utf8.RuneError || c.isMoney && unicode.Is(unicode.Sc, character) // matchHeader refuses the former.
		return unicode.IsSymbol(character) && !isIgnored && !strings.ContainsRune(name, character)
	}
	return !strings.ContainsFunc(name, isMissing) && !strings.ContainsFunc(heading, isAdded) && getRatioDenominator(heading) == getRatioDenominator(name)
}

// matchesAlias requires all of a name that has neither letters nor digits.
func (c column) matchesAlias(name, heading string) bool {
	if normalizeHeading(name) == "" {
		return strings.TrimSpace(heading) == strings.TrimSpace(name)
	}
	return normalizeHeading(heading) == normalizeHeading(name) && c.hasSameSymbols(name, heading)
}

// isPlausibleHeading reports whether a reader could take heading for c. A question, such as "In stock?", heads a flag.
func (c column) isPlausibleHeading(heading string) bool {
	hasKeyword := slices.ContainsFunc(c.keywords, func(keyword string) bool { return strings.Contains(normalizeHeading(heading)+" ", keyword) })
	isOtherQuantity := slices.ContainsFunc(wordPattern.FindAllString(heading, -1), func(word string) bool {
		word = strings.ToLower(word)
		if c.field == nameField {
			return slices.Contains(otherNameWords, word)
		}
		return slices.Contains(otherQuantityWords, word) && !slices.Contains(strings.Split(c.name, "_"), word)
	})
	return hasKeyword && !isOtherQuantity && !strings.Contains(heading, "?") && c.hasSameSymbols("", heading)
}

// matchHeader assigns the headings to the columns. A row that lacks a required column is no header, and has no error.
func (t *table) matchHeader() error {
	var ambiguity error
	for i := range t.indexes {
		t.indexes[i] = -1
	}
	t.typeIndex = slices.IndexFunc(t.header, func(heading string) bool { return normalizeHeading(heading) == "type" })
	for _, c := range t.columns {
		index := -1
		for _, name := range c.aliases {
			isMatch := func(heading string) bool { return c.matchesAlias(name, heading) }
			index = slices.IndexFunc(t.header, isMatch)
			if index >= 0 {
				if other := slices.IndexFunc(t.header[index+1:], isMatch); other >= 0 {
					ambiguity = fmt.Errorf("the header has two columns named %q: %q and %q; rename one", name, t.header[index], t.header[index+1+other])
				}
				break
			}
		}
		if index >= 0 && hasUndecodableByte(t.header[index]) {
			ambiguity = fmt.Errorf("the heading %q has an undecodable byte, so it may not mean %s; %s", t.header[index], c.name, encodingAdvice)
		}
		if c.field == salePriceField && c.isOptional && index == t.indexes[priceField] { // --column has chosen it as the price.
			index = -1
		}
		if index >= 0 && slices.Contains(t.indexes[:], index) {
			ambiguity = fmt.Errorf("the heading %q would be read as two columns; check --column", t.header[index])
		}
		t.indexes[c.field] = index
	}
	if t.ignoreUntimedSalePrice(); len(t.listMissingColumns()) > 0 {
		return nil
	}
	for index, heading := range t.header {
		if currencyColumn.isPlausibleHeading(heading) && !slices.Contains(t.indexes[:], index) {
			t.currencyIndexes = append(t.currencyIndexes, index)
		}
		for _, c := range t.columns {
			if t.indexes[c.field] >= 0 && !slices.Contains(t.indexes[:], index) && c.isPlausibleHeading(heading) {
				t.rivalIndexes[c.field] = append(t.rivalIndexes[c.field], index)
			}
		}
	}
	return ambiguity
}

// checkRivals refuses a record in which the choice between c's column and another plausible one changes the result.
func (t *table) checkRivals(c column, format NumberFormat) error {
	for _, index := range t.rivalIndexes[c.field] {
		if rival := strings.TrimSpace(t.getRawCell(index)); c.isOtherValue(t.getCell(c), rival, format) {
			return fmt.Errorf("the columns %q and %q could both be %s, and row %d has %.50q and %.50q; choose one, such as --column %[3]s=%[1]q",
				t.getHeading(c), strings.TrimSpace(t.header[index]), c.name, t.rowNumber, t.getCell(c), rival)
		}
	}
	return nil
}

// isOtherValue reports whether rival is a value of c's kind, valid or not, that differs from cell.
func (c column) isOtherValue(cell, rival string, format NumberFormat) bool {
	if rival == "" || rival == cell {
		return false
	} else if c.field == nameField || hasUndecodableByte(rival) && strings.ContainsAny(rival, "0123456789") {
		return true
	}
	rivalValue, rivalError := c.parse(&numberParser{NumberFormat: format}, rival)
	value, err := c.parse(&numberParser{NumberFormat: format}, cell)
	return !errors.Is(rivalError, errNotANumber) && (rivalError != nil || err != nil || rivalValue != value)
}

func (t *table) getHeading(c column) string { return strings.TrimSpace(t.header[t.indexes[c.field]]) }

// describeColumn adds the heading to c's name if they differ.
func (t *table) describeColumn(c column) string {
	if strings.EqualFold(t.getHeading(c), c.name) {
		return c.name
	}
	return fmt.Sprintf("%s (heading %q)", c.name, t.getHeading(c))
}

func (t *table) mapHeadings() map[string]string {
	headings := map[string]string{}
	for _, c := range t.columns {
		if t.indexes[c.field] >= 0 {
			headings[c.name] = t.getHeading(c)
		}
	}
	return headings
}

func (t *table) listMissingColumns() (names []string) {
	for _, c := range t.columns {
		if t.indexes[c.field] < 0 && !c.isOptional {
			names = append(names, c.name)
		}
	}
	return names
}

func (t *table) listIgnoredColumns() (headings []string) {
	for index, heading := range t.header {
		if !slices.Contains(t.indexes[:], index) && strings.TrimSpace(heading) != "" {
			headings = append(headings, heading)
		}
	}
	return headings
}
