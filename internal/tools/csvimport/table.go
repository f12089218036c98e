// Package csvimport reads SKUs and accounts from CSV as spreadsheets export it, and loads them.
package csvimport

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxFileBytes     = 2 << 30
	maxTitleRows     = 50
	encodingAdvice   = `save the file as "CSV UTF-8", or name its encoding, such as --encoding windows-1252`
	separatorChoices = ",;\t|"
)

var quotedTextPattern = regexp.MustCompile(`"[^"]*"`)

// table reads the records below the header and collects their errors.
type table struct {
	reader  *csv.Reader
	columns []column
	header  []string
	// hasSpacedSeparators means that the header has a space after a separator, so rows can look like prose.
	hasSpacedSeparators bool
	// text is the input of reader.
	text []byte
	// indexes maps each field to its index in a record, or -1. typeIndex is that of a shop's product type.
	indexes   [nameField + 1]int
	typeIndex int
	// rivalIndexes has, for each field, the other columns whose headings could mean it.
	rivalIndexes [nameField + 1][]int
	// currencyIndexes are the columns that name the currency of a row.
	currencyIndexes []int
	// firstCurrencyCells has the first cell with a currency of each such column.
	firstCurrencyCells map[int]string
	discounts          shopDiscounts
	record             []string
	// rowNumber is that of record in a spreadsheet, which does not count the line breaks within cells.
	rowNumber, cellLineBreakCount int
	errors                        errorList
}

// readText returns input without its byte order mark, as UTF-8 with line endings that package csv accepts.
// A byte order mark overrides encodingName, whose default is UTF-8.
func readText(input io.Reader, encodingName string, maxBytes int64) ([]byte, error) {
	textEncoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("--encoding is %q, expected a name such as utf-8, windows-1252, iso-8859-2, macintosh or shift_jis", encodingName)
	}
	limited := &io.LimitedReader{R: input, N: maxBytes + 1}
	data, err := io.ReadAll(transform.NewReader(limited, textunicode.BOMOverride(textEncoding.NewDecoder())))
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

func openTable(input io.Reader, encodingName string, columns []column) (*table, error) {
	data, err := readText(input, encodingName, maxFileBytes)
	if err != nil {
		return nil, err
	}
	var closest *table
	for _, separator := range separatorChoices {
		text := trimAroundQuotes(data, separator)
		reader := csv.NewReader(bytes.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
		for range maxTitleRows {
			headerOffset := reader.InputOffset()
			header, err := reader.Read()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				continue // A title need not be valid CSV.
			}
			t := &table{reader: reader, text: text, columns: columns, header: header, firstCurrencyCells: map[int]string{}}
			// text has the lines of data, but not the spaces before quoted headings.
			firstLine, endLine := bytes.Count(text[:headerOffset], []byte("\n")), bytes.Count(text[:reader.InputOffset()], []byte("\n"))
			headerText := bytes.Join(bytes.SplitAfterN(data, []byte("\n"), endLine+1)[firstLine:endLine], nil)
			t.hasSpacedSeparators = bytes.Contains(quotedTextPattern.ReplaceAll(headerText, nil), []byte(string(separator)+" "))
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
	case slices.ContainsFunc(closest.header, hasUndecodableByte):
		return nil, fmt.Errorf("the header %.100q has undecodable bytes; %s", strings.Join(closest.header, ","), encodingAdvice)
	}
	return nil, fmt.Errorf("no header row: the closest, %.100q, lacks the columns %s; name other headings with --column",
		strings.Join(closest.header, ","), strings.Join(closest.listMissingColumns(), ", "))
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
		t.errors.add("%s", t.describeCellError(c, err))
	}
}

func (t *table) describeCellError(c column, err error) string {
	return fmt.Sprintf("row %d, column %s: %.150q %v", t.rowNumber, t.describeColumn(c), t.getCell(c), err)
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
	if isParent := productType == "variable" || productType == "grouped"; isParent && t.indexes[priceField] >= 0 {
		return strings.TrimSpace(t.getRawCell(t.indexes[priceField])) == ""
	} else if isParent && t.indexes[salePriceField] >= 0 {
		return strings.TrimSpace(t.getRawCell(t.indexes[salePriceField])) == ""
	}
	return !slices.ContainsFunc(t.columns, func(c column) bool { return t.getCell(c) != "" })
}
