package csvimport

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strings"
)

// The checks in this file find rows that valid CSV hides: above the header, inside a quoted cell, or cut short.

func (t *table) newLazyReader(text string) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.LazyQuotes, reader.FieldsPerRecord = t.reader.Comma, true, -1
	return reader
}

// splitLine returns the cells of one line, whatever its quotes.
func (t *table) splitLine(line string) []string {
	if strings.Contains(line, `"`) {
		if cells, err := t.newLazyReader(line).Read(); err == nil {
			return cells
		}
	}
	return strings.Split(line, string(t.reader.Comma))
}

func (t *table) withRecord(record []string) *table {
	return &table{columns: t.columns, indexes: t.indexes, typeIndex: t.typeIndex, record: record}
}

// hasValues reports whether the record of t has a name and at least one value, and all its values are valid.
// An empty limit removes the stored one, but a title has empty cells too, so the caller says whether it counts.
func (f *File) hasValues(t *table, countsEmptyCell bool) bool {
	numbers, hasValue := &numberParser{NumberFormat: f.options.NumberFormat}, false
	for _, c := range f.valueColumns {
		if _, err := c.parse(numbers, t.getCell(c)); err != nil && f.isOnlyForCreation(c) {
			continue
		} else if err != nil {
			return false
		}
		hasValue = hasValue || t.getCell(c) != "" || countsEmptyCell && t.indexes[c.field] < len(t.record)
	}
	return hasValue && t.getCell(f.nameColumn) != ""
}

// checkTitleRows refuses data that a sort has moved above the header, and keeps the other lines for the output.
func (f *File) checkTitleRows(t *table) {
	headerLine, _ := t.reader.FieldPos(0)
	text := string(t.text[:t.reader.InputOffset()])
	// A row may span lines, and a stray quote may merge rows, so both records and lines are tested.
	isRowStart := map[int]bool{}
	reader := t.newLazyReader(text)
	for cells, err := reader.Read(); err == nil; cells, err = reader.Read() {
		lineNumber, _ := reader.FieldPos(0)
		isRowStart[lineNumber] = f.hasValues(t.withRecord(cells), false)
	}
	for i, line := range strings.Split(text, "\n") {
		cells := t.splitLine(line)
		if isRowStart[i+1] || f.hasValues(t.withRecord(cells), false) {
			t.errors.add("row %d has values, but is not below the header; move it there, or delete it if it is a title", i+1)
		} else if i+1 < headerLine && !isEmptyRecord(cells) {
			f.titleRows = append(f.titleRows, strings.TrimSpace(line))
		}
	}
}

// checkMergedRows refuses a cell whose lines would be rows without its two quotes.
func (f *File) checkMergedRows(t *table) {
	for index, cell := range t.record {
		if strings.Contains(cell, "\n") && f.countRowsInCell(t, index) > 1 {
			t.errors.add("row %d has a quoted cell that contains other rows, %.60q; close its quote, or remove its line breaks if it is one cell", t.rowNumber, cell)
		}
	}
}

func (f *File) countRowsInCell(t *table, index int) (rowCount int) {
	lines := strings.Split(t.record[index], "\n")
	// A line of prose can end with a comma too, but has a space after its other commas.
	isProse := strings.Contains(t.record[index][len(lines[0]):], ", ")
	isRow := func(cells []string, minCellCount int) bool {
		candidate := t.withRecord(cells)
		countsEmptyCell := t.hasSpacedSeparators || !isProse && !strings.HasPrefix(candidate.getRawCell(t.indexes[nameField]), " ")
		return len(cells) >= minCellCount && len(cells) <= len(t.header) && f.hasValues(candidate, countsEmptyCell) ||
			len(cells) == len(t.header) && candidate.isSkipped()
	}
	// The quote may have been opened for a cell that contains separators, so that cell can end at any of them.
	endsFirstRow := func(cells []string) bool {
		for end := max(0, len(cells)-len(t.header)); end < len(cells); end++ {
			if isRow(slices.Concat(t.record[:index], cells[end:]), 0) {
				return true
			}
		}
		return false
	}
	if endsFirstRow(t.splitLine(lines[0])) {
		rowCount++
	}
	for i := 1; i < len(lines); i++ {
		cells := t.splitLine(lines[i])
		// The cell may have several lines. Prose such as "Sizes 1, 2, 3" differs from its end by the spaces.
		isSpacedAsRow := t.hasSpacedSeparators || !strings.HasPrefix(cells[len(cells)-1], " ")
		if rowCount == 0 && i < len(lines)-1 && len(cells) > 1 && isSpacedAsRow && endsFirstRow(cells) {
			rowCount++
			continue
		}
		if i == len(lines)-1 {
			cells = append(cells, t.record[index+1:]...)
		}
		if isRow(cells, len(t.record)) {
			rowCount++
		}
	}
	return rowCount
}

// checkTruncation refuses a short last row without a line ending. A typed row can omit empty cells too, so one that
// has its values before its name is accepted: no number in it was cut. Its name is compared with the stored ones.
func (f *File) checkTruncation(t *table) {
	if len(t.record) == len(t.header) {
		return
	}
	text, lastIndex := bytes.TrimRight(t.text[:t.reader.InputOffset()], " "), len(t.record)-1
	lastByte, lastReadIndex := text[len(text)-1], slices.Max(t.indexes[:])
	hasAllValues := lastReadIndex < lastIndex || lastReadIndex == lastIndex && lastByte == '"'
	switch {
	case lastByte == '\n' || hasAllValues:
	case t.indexes[nameField] == lastIndex:
		f.mayEndWithinName = true
	default:
		t.errors.add("row %d has %d cells, but the header has %d, and the file ends within the row; if it is complete, end it with a line break",
			t.rowNumber, len(t.record), len(t.header))
	}
}
