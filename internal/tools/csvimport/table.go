// Package csvimport reads SKUs and accounts from CSV as spreadsheets export it, and loads them.
package csvimport

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxFileBytes     = 2 << 30
	maxTitleRows     = 50
	encodingAdvice   = `save the file as "CSV UTF-8"`
	separatorChoices = ",;\t|"
)

// table reads the records below the header and collects their errors.
type table struct {
	reader  *csv.Reader
	columns []column
	header  []string
	// text is the input of reader.
	text []byte
	// indexes maps each field to its index in a record, or -1. typeIndex is that of a shop's product type.
	indexes   [nameField + 1]int
	typeIndex int
	record    []string
	// rowNumber is that of record in a spreadsheet, which does not count the line breaks within cells.
	rowNumber, cellLineBreakCount int
	errors                        errorList
}

// readText returns input without its byte order mark, as UTF-8 with line endings that package csv accepts.
func readText(input io.Reader, maxBytes int64) ([]byte, error) {
	limited := &io.LimitedReader{R: input, N: maxBytes + 1}
	data, err := io.ReadAll(transform.NewReader(limited, textunicode.BOMOverride(transform.Nop)))
	if limited.N == 0 {
		return nil, fmt.Errorf("the file is larger than %d MiB; split it", maxBytes>>20)
	}
	// In Excel's "Macintosh CSV", rows end with CR, and only the line breaks within a cell are LF.
	if end := bytes.IndexAny(data, "\r\n"); end >= 0 && data[end] == '\r' && !bytes.HasPrefix(data[end:], []byte("\r\n")) {
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	return data, err
}

// trimAroundQuotes removes the spaces around quoted cells, which package csv refuses.
func trimAroundQuotes(data []byte, separator rune) []byte {
	if !bytes.Contains(data, []byte(`" `)) && !bytes.Contains(data, []byte(` "`)) {
		return data
	}
	quotedCell := regexp.MustCompile(`(?m)(^|` + regexp.QuoteMeta(string(separator)) + `) *("(?:[^"]|"")*") *`)
	return quotedCell.ReplaceAll(data, []byte("$1$2"))
}

func openTable(input io.Reader, columns []column) (*table, error) {
	data, err := readText(input, maxFileBytes)
	if err != nil {
		return nil, err
	}
	var closest *table
	for _, separator := range separatorChoices {
		text := trimAroundQuotes(data, separator)
		reader := csv.NewReader(bytes.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
		for range maxTitleRows {
			header, err := reader.Read()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				continue // A title need not be valid CSV.
			}
			t := &table{reader: reader, text: text, columns: columns, header: header}
			if err := t.matchHeader(); err != nil {
				return nil, err
			}
			if len(t.listMissingColumns()) == 0 {
				reader.ReuseRecord = true
				return t, nil
			}
			if closest == nil || len(t.listMissingColumns()) < len(closest.listMissingColumns()) {
				closest = t
			}
		}
	}
	switch {
	case bytes.HasPrefix(data, []byte("PK\x03\x04")) || bytes.ContainsRune(data, 0):
		return nil, errors.New("the file is a workbook or is not UTF-8 text; " + encodingAdvice)
	case closest == nil:
		return nil, errors.New("the file has no CSV rows")
	}
	return nil, fmt.Errorf("no header row: the closest, %.100q, lacks the columns %s; name other headings with --column",
		strings.Join(closest.header, ","), strings.Join(closest.listMissingColumns(), ", "))
}

// normalizeHeading makes "Customer ID", "customer-id" and "customerId" equal.
func normalizeHeading(heading string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, heading)
}

// legacySymbolReplacer has the currency and ratio symbols of Windows-1252, and 0xDB, the euro sign of Mac OS Roman.
var legacySymbolReplacer = strings.NewReplacer("\x80", "€", "\x89", "‰", "\xa2", "¢", "\xa3", "£", "\xa4", "¤", "\xa5", "¥", "\xdb", "€")

// decodeLegacySymbols converts those symbols in a heading that is not UTF-8, as in Excel's plain CSV.
// The encoding is unknown, so other bytes stay invalid, and normalizeHeading drops them.
func decodeLegacySymbols(heading string) string {
	if utf8.ValidString(heading) {
		return heading
	}
	return legacySymbolReplacer.Replace(heading)
}

// matchesHeading requires the symbols of name, and all of a name that has nothing else. A percentage is another quantity.
func matchesHeading(name, heading string) bool {
	if normalizeHeading(name) == "" {
		return strings.TrimSpace(heading) == strings.TrimSpace(name)
	}
	isMissing := func(character rune) bool {
		return unicode.IsSymbol(character) && !strings.ContainsRune(heading, character)
	}
	return normalizeHeading(heading) == normalizeHeading(name) && !strings.ContainsFunc(name, isMissing) &&
		getRatioDenominator(heading) == getRatioDenominator(name)
}

// hasCurrencySymbol reports whether heading is that of an amount of money: "Stock $" is the stock's value, not its count.
func hasCurrencySymbol(heading string) bool {
	return strings.ContainsFunc(heading, func(character rune) bool { return unicode.Is(unicode.Sc, character) })
}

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

func (c column) matchesAlias(name, heading string) bool {
	name, heading = decodeLegacySymbols(name), decodeLegacySymbols(heading)
	return matchesHeading(name, heading) && (c.isMoney || hasCurrencySymbol(name) || !hasCurrencySymbol(heading))
}

// countCandidates returns the number of headings that match any alias of c.
func (t *table) countCandidates(c column) (count int) {
	for _, heading := range t.header {
		if slices.ContainsFunc(c.aliases, func(name string) bool { return c.matchesAlias(name, heading) }) {
			count++
		}
	}
	return count
}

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
				if slices.ContainsFunc(t.header[index+1:], isMatch) {
					ambiguity = fmt.Errorf("the header has two columns named %q", name)
				}
				break
			}
		}
		// The dropped bytes may be letters, with which another column would have been read.
		if index >= 0 && !utf8.ValidString(decodeLegacySymbols(t.header[index])) && t.countCandidates(c) > 1 {
			ambiguity = fmt.Errorf("the heading %q is not UTF-8, and another heading also matches %s; save the file as UTF-8", t.header[index], c.name)
		}
		if index >= 0 && slices.Contains(t.indexes[:], index) {
			ambiguity = fmt.Errorf("the heading %q would be read as two columns; check --column", t.header[index])
		}
		t.indexes[c.field] = index
	}
	if len(t.listMissingColumns()) > 0 {
		return nil
	}
	return ambiguity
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

func (t *table) getRawCell(index int) string {
	if index >= 0 && index < len(t.record) {
		return t.record[index]
	}
	return ""
}

func (t *table) getCell(c column) string { return strings.TrimSpace(t.getRawCell(t.indexes[c.field])) }

// checkCell records err, if it is not nil, as an error of a cell in the current record.
func (t *table) checkCell(c column, err error) {
	if err != nil {
		t.errors.add("row %d, column %s: %.150q %v", t.rowNumber, c.name, t.getCell(c), err)
	}
}

// readRecord advances to the next well-formed record that is not empty, and returns false at the end of the file.
func (t *table) readRecord() bool {
	for {
		record, err := t.reader.Read()
		if syntaxError, isSyntaxError := errors.AsType[*csv.ParseError](err); isSyntaxError {
			t.errors.add("row %d, character %d: %v", syntaxError.StartLine-t.cellLineBreakCount, syntaxError.Column, syntaxError.Err)
			continue
		}
		if err != nil { // The input is in memory, so this is io.EOF.
			return false
		}
		line, _ := t.reader.FieldPos(0)
		t.record, t.rowNumber = record, line-t.cellLineBreakCount
		for _, cell := range record {
			t.cellLineBreakCount += strings.Count(cell, "\n")
		}
		switch {
		case isEmptyRecord(record):
		case len(record) > len(t.header):
			// Even an empty extra cell is refused: an unquoted 12,90 before an empty last column looks like that.
			t.errors.add("row %d has %d cells, but the header has %d; quote values that contain %q", t.rowNumber, len(record), len(t.header), t.reader.Comma)
		default:
			return true
		}
	}
}

func isEmptyRecord(record []string) bool {
	return !slices.ContainsFunc(record, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// isSkipped reports whether the record describes nothing that is sold: it has none of the columns' cells, as a
// Shopify image row, or it is a WooCommerce parent product, whose variations have rows of their own.
func (t *table) isSkipped() bool {
	productType := strings.ToLower(strings.TrimSpace(t.getRawCell(t.typeIndex)))
	if productType == "variable" || productType == "grouped" {
		return t.indexes[priceField] >= 0 && strings.TrimSpace(t.getRawCell(t.indexes[priceField])) == ""
	}
	return !slices.ContainsFunc(t.columns, func(c column) bool { return t.getCell(c) != "" })
}
