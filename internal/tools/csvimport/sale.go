package csvimport

import (
	"errors"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// noValue is that of an empty cell of a sale.
const noValue = schema.NoPurchaseLimit

// requiredSaleFields are all set or all empty.
var requiredSaleFields = []field{salePriceField, saleStartField, saleEndField}

func (f field) isOfSale() bool { return f >= salePriceField && f <= saleLimitField }

func listSaleColumns() []column {
	return []column{
		{field: salePriceField, name: "sale_price", isOptional: true, isMoney: true, parse: allowEmptyCell((*numberParser).parseMoney)},
		{field: saleStartField, name: "sale_starts_at", isOptional: true, parse: allowEmptyCell(parseTime)},
		{field: saleEndField, name: "sale_ends_at", isOptional: true, parse: allowEmptyCell(parseTime)},
		{field: saleLimitField, name: "sale_purchase_limit", isOptional: true, parse: allowEmptyCell((*numberParser).parseCount)},
	}
}

func allowEmptyCell(parse func(*numberParser, string) (int64, error)) func(*numberParser, string) (int64, error) {
	return func(numbers *numberParser, text string) (int64, error) {
		if text == "" {
			return noValue, nil
		}
		return parse(numbers, text)
	}
}

// parseTime accepts a space for the T, as spreadsheets write it. It guesses no time zone.
func parseTime(_ *numberParser, text string) (int64, error) {
	milliseconds, err := decode.ParseTime(strings.Replace(text, " ", "T", 1))
	if err != nil || milliseconds < 0 || milliseconds > schema.MaxTime {
		return 0, errors.New("must be a time with its seconds and its zone, such as 2027-02-01T09:00:00Z or 2027-02-01 10:00:00+01:00")
	}
	return milliseconds, nil
}

// ignoreUntimedSalePrice leaves out a shop's "Sale price" if no other column is of a sale and --column does not name it.
func (t *table) ignoreUntimedSalePrice() {
	isRequested := slices.ContainsFunc(t.columns, func(c column) bool { return c.field == salePriceField && !c.isOptional })
	if !isRequested && max(t.indexes[saleStartField], t.indexes[saleEndField], t.indexes[saleLimitField]) < 0 {
		t.indexes[salePriceField] = -1
	}
}

func (f *File) checkSaleColumns() error {
	hasSale := slices.ContainsFunc(f.valueColumns, func(c column) bool { return c.field.isOfSale() })
	if hasSale && slices.ContainsFunc(requiredSaleFields, func(required field) bool { return !f.hasField(required) }) {
		return errors.New("a sale needs all of the columns sale_price, sale_starts_at and sale_ends_at")
	}
	return nil
}

// checkSale takes a row whose cells are valid.
func checkSale(r *row, errs *errorList) {
	switch v := &r.values; {
	case max(v[salePriceField], v[saleStartField], v[saleEndField], v[saleLimitField]) == noValue:
	case min(v[salePriceField], v[saleStartField], v[saleEndField]) == noValue:
		errs.add("row %d, %q: a sale needs sale_price, sale_starts_at and sale_ends_at; without a sale, leave all its cells empty", r.number, r.name)
	case v[saleStartField] >= v[saleEndField]:
		errs.add("row %d, %q: sale_starts_at %s is not before sale_ends_at %s", r.number, r.name, formatTime(v[saleStartField]), formatTime(v[saleEndField]))
	}
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339Nano)
}

func (v *values) getSale() *client.Sale {
	if v[salePriceField] == noValue {
		return nil
	}
	sale := &client.Sale{Price: v[salePriceField], StartsAt: time.UnixMilli(v[saleStartField]).UTC(), EndsAt: time.UnixMilli(v[saleEndField]).UTC()}
	if v[saleLimitField] != noValue {
		sale.PurchaseLimit = new(v[saleLimitField])
	}
	return sale
}

func (v *values) setSale(sale *client.Sale) {
	v[salePriceField], v[saleStartField], v[saleEndField] = sale.Price, sale.StartsAt.UnixMilli(), sale.EndsAt.UnixMilli()
	if sale.PurchaseLimit != nil {
		v[saleLimitField] = *sale.PurchaseLimit
	}
}

// getSale returns the whole sale of an update. It keeps the stored limit unless the file has another.
func (c change) getSale() *client.Sale {
	merged := c.stored.values
	for _, column := range c.columns {
		merged[column.field] = c.row.values[column.field]
	}
	return merged.getSale()
}
