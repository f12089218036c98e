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
	maxListedErrors  = 50
	maxNameBytes     = 128
	encodingAdvice   = `save the file as "CSV UTF-8"`
	separatorChoices = ",;\t|"
)

// scientificPattern matches what a spreadsheet makes of a long numeric ID, such as a barcode.
var scientificPattern = regexp.MustCompile(`^\d[.,]\d+E\+\d\d$`)

// column is a field of the API. The first column of a table identifies the row.
type column struct {
	name       string
	aliases    []string
	isOptional bool
}

// table reads the rows below the header and collects their errors.
type table struct {
	reader  *csv.Reader
	columns []column
	header  []string
	// indexes maps each column to its position in a record, or -1.
	indexes    []int
	record     []string
	problems   []string
	errorCount int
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

func openTable(input io.Reader, columns []column) (*table, error) {
	data, err := readText(input, maxFileBytes)
	if err != nil {
		return nil, err
	}
	var closest *table
	for _, separator := range separatorChoices {
		reader := csv.NewReader(bytes.NewReader(data))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
		for range maxTitleRows {
			header, err := reader.Read()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				continue // A title need not be valid CSV.
			}
			t := &table{reader: reader, columns: columns, header: header}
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
	return nil, fmt.Errorf("no header row: the closest, %.100q, lacks the columns %s",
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

func (t *table) matchHeader() error {
	var ambiguity error
	for _, c := range t.columns {
		index := -1
		for _, name := range append([]string{c.name}, c.aliases...) {
			isMatch := func(heading string) bool { return normalizeHeading(heading) == normalizeHeading(name) }
			if index = slices.IndexFunc(t.header, isMatch); index >= 0 {
				if slices.ContainsFunc(t.header[index+1:], isMatch) {
					ambiguity = fmt.Errorf("the header has two columns named %q", name)
				}
				break
			}
		}
		t.indexes = append(t.indexes, index)
	}
	if len(t.listMissingColumns()) > 0 {
		return nil
	}
	return ambiguity
}

func (t *table) listMissingColumns() (names []string) {
	for i, c := range t.columns {
		if t.indexes[i] < 0 && !c.isOptional {
			names = append(names, c.name)
		}
	}
	return names
}

func (t *table) listIgnoredColumns() (headings []string) {
	for index, heading := range t.header {
		if !slices.Contains(t.indexes, index) && strings.TrimSpace(heading) != "" {
			headings = append(headings, heading)
		}
	}
	return headings
}

func (t *table) getRowNumber() int {
	line, _ := t.reader.FieldPos(0)
	return line
}

func (t *table) getCell(columnIndex int) string {
	if index := t.indexes[columnIndex]; index >= 0 && index < len(t.record) {
		return strings.TrimSpace(t.record[index])
	}
	return ""
}

func (t *table) addProblem(format string, arguments ...any) {
	if t.errorCount++; t.errorCount <= maxListedErrors {
		t.problems = append(t.problems, fmt.Sprintf(format, arguments...))
	}
}

// checkCell records err, if it is not nil, as a problem of a cell in the current row.
func (t *table) checkCell(columnIndex int, err error) {
	if err != nil {
		t.addProblem("row %d, column %s: %.150q %v", t.getRowNumber(), t.columns[columnIndex].name, t.getCell(columnIndex), err)
	}
}

// readRows calls parseRow with the name in each row that is not empty, and returns all problems as one error.
func (t *table) readRows(parseRow func(name string)) error {
	firstRows := map[string]int{}
	var lastName string
	for {
		var err error
		if t.record, err = t.reader.Read(); errors.Is(err, io.EOF) {
			break
		} else if syntaxError, isSyntaxError := errors.AsType[*csv.ParseError](err); isSyntaxError {
			t.addProblem("row %d, character %d: %v", syntaxError.StartLine, syntaxError.Column, syntaxError.Err)
			continue
		} else if err != nil {
			return err
		}
		if !slices.ContainsFunc(t.record, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
			continue
		}
		// Even an empty extra cell is refused: an unquoted 12,90 before an empty last column looks like that.
		if len(t.record) > len(t.header) {
			t.addProblem("row %d has %d cells, but the header has %d; quote values that contain %q",
				t.getRowNumber(), len(t.record), len(t.header), t.reader.Comma)
			continue
		}
		lastName = t.getCell(0)
		if err := validateName(lastName); err != nil {
			t.checkCell(0, err)
		} else if firstRow, exists := firstRows[lastName]; exists {
			t.checkCell(0, fmt.Errorf("is also in row %d", firstRow))
		} else {
			firstRows[lastName] = t.getRowNumber()
		}
		parseRow(lastName)
	}
	if slices.Contains([]string{"total", "totals", "grandtotal", "sum"}, normalizeHeading(lastName)) {
		t.addProblem("row %d, column %s: %q looks like a totals row; delete it, or move it up if it is data", firstRows[lastName], t.columns[0].name, lastName)
	}
	switch {
	case t.errorCount > maxListedErrors:
		t.problems = append(t.problems, fmt.Sprintf("and %d more", t.errorCount-maxListedErrors))
	case t.errorCount == 0 && len(firstRows) == 0:
		return errors.New("the file has no rows below its header")
	case t.errorCount == 0:
		return nil
	}
	return fmt.Errorf("nothing was imported; errors: %d\n%s", t.errorCount, strings.Join(t.problems, "\n"))
}

func validateName(name string) error {
	switch {
	case name == "":
		return errors.New("is empty")
	case !utf8.ValidString(name):
		return errors.New("is not UTF-8; " + encodingAdvice)
	case len(name) > maxNameBytes:
		return fmt.Errorf("is longer than %d bytes", maxNameBytes)
	case name == "." || name == "..":
		return errors.New("is not allowed as a name")
	case strings.ContainsFunc(name, unicode.IsControl):
		return errors.New("contains a control character")
	case strings.Contains(name, "E+") && scientificPattern.MatchString(name):
		return errors.New("is a number that the spreadsheet has rounded; format the column as text")
	}
	return nil
}
