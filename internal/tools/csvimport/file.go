package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// field is a value of a SKU or an account.
type field int

const (
	priceField field = iota
	// quantityField is a SKU's stock or an account's balance.
	quantityField
	limitField
	onSaleField
	salePriceField
	saleStartField
	saleEndField
	saleLimitField
	// nameField identifies a row, and is not among its values.
	nameField
)

// values holds a row's fields. on_sale is 0 or 1.
type values [nameField]int64

var defaultValues = values{limitField: schema.NoPurchaseLimit, onSaleField: 1, salePriceField: noValue, saleStartField: noValue, saleEndField: noValue, saleLimitField: noValue}

// column describes how a file holds a field.
type column struct {
	field   field
	name    string
	aliases []string
	// keywords occur in the normalized headings that could also mean the field; a final space matches the end. A column from --column has none.
	keywords   []string
	isOptional bool
	isMoney    bool
	parse      func(*numberParser, string) (int64, error)
}

// Kind is "skus" or "accounts".
type Kind string

// The kinds of row that a file can hold.
const (
	SKUs     Kind = "skus"
	Accounts Kind = "accounts"
)

// listColumns returns the name's column first. The aliases include the headings of Shopify and WooCommerce exports.
func (k Kind) listColumns() []column {
	if k == Accounts {
		return []column{
			{
				field: nameField, name: "customer_id", aliases: []string{"customer"},
				keywords: []string{"customerid", "customernum", "customerno ", "customernr", "customercode", "customerkey", "customerref"},
			},
			{field: quantityField, name: "balance", keywords: []string{"balance"}, isMoney: true, parse: (*numberParser).parseMoney},
		}
	}
	return append([]column{
		{field: nameField, name: "sku", aliases: []string{"variant_sku"}, keywords: []string{"sku"}},
		{
			field: priceField, name: "price", aliases: []string{"unit_price", "variant_price", "regular_price"},
			keywords: []string{"price"}, isMoney: true, parse: (*numberParser).parseMoney,
		},
		{
			field: quantityField, name: "stock", aliases: []string{"quantity", "qty", "variant_inventory_qty", "inventory_quantity"},
			keywords: []string{"stock", "quantity", "qty", "inventory", "onhand"}, parse: (*numberParser).parseCount,
		},
		{field: limitField, name: "purchase_limit", aliases: []string{"limit"}, keywords: []string{"limit"}, isOptional: true, parse: parseLimit},
		{field: onSaleField, name: "on_sale", keywords: []string{"purchasable", "buyable", "sellable", "forsale"}, isOptional: true, parse: parseOnSale},
	}, listSaleColumns()...)
}

func parseLimit(numbers *numberParser, text string) (int64, error) {
	if text == "" {
		return schema.NoPurchaseLimit, nil
	}
	return numbers.parseCount(text)
}

// parseOnSale refuses an empty cell, which can mean either false or the default, true.
func parseOnSale(_ *numberParser, text string) (int64, error) {
	switch strings.ToLower(text) {
	case "true", "yes", "y", "1":
		return 1, nil
	case "false", "no", "n", "0":
		return 0, nil
	}
	return 0, errors.New("must be true, false, yes, no, 1 or 0")
}

func (c column) formatValue(value int64) string {
	switch {
	case c.field == onSaleField:
		return strconv.FormatBool(value != 0)
	case (c.field == limitField || c.field.isOfSale()) && value == noValue:
		return "none"
	case c.field == saleStartField || c.field == saleEndField:
		return formatTime(value)
	}
	return strconv.FormatInt(value, 10)
}

// Options says how to read a file and what to do with its rows.
type Options struct {
	Kind Kind
	NumberFormat
	// Encoding is a label of the WHATWG Encoding Standard. The default is UTF-8.
	Encoding string
	// Headings maps a column's name to its heading in the file, in place of the default headings.
	Headings map[string]string
	// IsUpdate changes the price, purchase limit, on_sale and sale of existing SKUs. The file then needs only one of them.
	IsUpdate bool
}

func (o Options) listColumns() ([]column, error) {
	if o.IsUpdate && o.Kind != SKUs {
		return nil, errors.New("--update applies only to skus; change a balance with a deposit or a withdrawal")
	}
	columns := o.Kind.listColumns()
	var names []string
	for i := range columns {
		c := &columns[i]
		names = append(names, c.name)
		if heading, isMapped := o.Headings[c.name]; isMapped {
			if strings.TrimSpace(heading) == "" {
				return nil, fmt.Errorf("--column %s has an empty heading; give that column a heading in the file", c.name)
			}
			c.aliases, c.keywords, c.isOptional = []string{heading}, nil, false
		} else {
			c.aliases = append([]string{c.name}, c.aliases...)
			c.isOptional = c.isOptional || o.IsUpdate && c.field != nameField
		}
	}
	for name := range o.Headings {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("--column names %q, expected one of %s", name, strings.Join(names, ", "))
		}
	}
	return columns, nil
}

// row is a valid row of a file.
type row struct {
	number int
	// cell is the text from which cleanName made name.
	name, cell string
	values     values
	// lacksCell is set for the columns before which the row ends. Unlike an empty cell, that clears no stored value.
	lacksCell [nameField]bool
	// stockError describes an unusable stock cell of an update, which matters only if the row creates its SKU.
	stockError string
}

// File is a completely checked input file.
type File struct {
	options Options
	// nameColumn and valueColumns are the columns that the file has.
	nameColumn   column
	valueColumns []column
	rows         []row
	// rowIndexes maps normalizeName of each row's name to its index in rows.
	rowIndexes      map[string]int
	headings        map[string]string
	ignoredColumns  []string
	titleRows       []string
	skippedRowCount int
	// mayEndWithinName is set if the last row is short, and the file ends with its name.
	mayEndWithinName bool
}

// Read parses and checks a whole file.
func Read(input io.Reader, options Options) (*File, error) {
	columns, err := options.listColumns()
	if err := errors.Join(err, options.validate()); err != nil {
		return nil, err
	}
	t, err := openTable(input, options.Encoding, columns)
	if err != nil {
		return nil, err
	}
	file := &File{options: options, nameColumn: columns[0], rowIndexes: map[string]int{}, headings: t.mapHeadings(), ignoredColumns: t.listIgnoredColumns()}
	file.valueColumns = slices.DeleteFunc(slices.Clone(columns[1:]), func(c column) bool { return t.indexes[c.field] < 0 })
	if err := file.checkSaleColumns(); err != nil {
		return nil, err
	}
	if options.IsUpdate && !slices.ContainsFunc(file.valueColumns, func(c column) bool { return c.field != quantityField }) {
		return nil, fmt.Errorf("--update needs a price, purchase_limit or on_sale column, or those of a sale, and never changes stock; the header is %.200q", strings.Join(t.header, ","))
	}
	numbers := &numberParser{NumberFormat: options.NumberFormat}
	for _, c := range file.valueColumns {
		if !c.isMoney {
			continue
		}
		if err := numbers.addHeading(t.getHeading(c)); err != nil {
			return nil, err
		}
	}
	file.checkTitleRows(t)
	for t.readRecord() {
		file.checkMergedRows(t)
		if t.isSkipped() {
			file.skippedRowCount++
		} else {
			file.checkTruncation(t)
			if err := file.addRow(t, numbers); err != nil {
				return nil, err
			}
		}
	}
	if len(file.rows) == 0 && t.errors.count == 0 {
		return nil, errors.New("the file has no rows below its header")
	}
	file.checkTotalsRow(&t.errors)
	if err := cmp.Or(t.errors.join("nothing was imported"), t.checkDiscountFlag(), t.checkSaleDateColumns()); err != nil {
		return nil, err
	}
	return file, nil
}

func (f *File) hasField(field field) bool {
	return slices.ContainsFunc(f.valueColumns, func(c column) bool { return c.field == field })
}

// isOnlyForCreation reports whether the import uses c only in the rows that it creates.
func (f *File) isOnlyForCreation(c column) bool {
	return f.options.IsUpdate && c.field == quantityField
}

// addRow records the errors of cells in t, and returns an error of the whole file.
func (f *File) addRow(t *table, numbers *numberParser) error {
	// The clone releases the rest of the record, which can hold long descriptions.
	cell := strings.Clone(t.getRawCell(t.indexes[nameField]))
	r := row{number: t.rowNumber, name: cleanName(cell), cell: cell, values: defaultValues}
	key := normalizeName(cell)
	if err := validateName(r.name); err != nil {
		t.checkCell(f.nameColumn, err)
	} else if index, exists := f.rowIndexes[key]; exists {
		t.checkCell(f.nameColumn, fmt.Errorf("is also in row %d", f.rows[index].number))
	} else {
		f.rowIndexes[key] = len(f.rows)
	}
	errorCount := t.errors.count
	for _, c := range f.valueColumns {
		value, err := c.parse(numbers, t.getCell(c))
		r.values[c.field], r.lacksCell[c.field] = value, t.indexes[c.field] >= len(t.record)
		switch rivalError := t.checkRivals(c, numbers.NumberFormat); {
		case !f.isOnlyForCreation(c) && rivalError != nil:
			return rivalError
		case !f.isOnlyForCreation(c):
			t.checkCell(c, err)
		case rivalError != nil:
			r.stockError = rivalError.Error()
		case err != nil:
			r.stockError = t.describeCellError(c, err)
		}
	}
	if t.errors.count == errorCount && f.hasField(salePriceField) {
		checkSale(&r, &t.errors)
	}
	f.rows = append(f.rows, r)
	return cmp.Or(t.checkRivals(f.nameColumn, numbers.NumberFormat), t.checkDiscount(&r, numbers.NumberFormat), t.checkCurrencyCells(numbers))
}

func (f *File) checkTotalsRow(errs *errorList) {
	if len(f.rows) == 0 {
		return
	}
	last := f.rows[len(f.rows)-1]
	if slices.Contains([]string{"total", "totals", "grandtotal", "sum"}, normalizeHeading(last.name)) {
		errs.add("row %d, column %s: %q looks like a totals row; delete it, or move it up if it is data", last.number, f.nameColumn.name, last.name)
	}
}

func (f *File) describeRow(r row) string {
	var parts []string
	for _, c := range f.valueColumns {
		if c.field != quantityField || r.stockError == "" {
			parts = append(parts, c.name+" "+c.formatValue(r.values[c.field]))
		}
	}
	return fmt.Sprintf("%q: %s", r.name, strings.Join(parts, ", "))
}
