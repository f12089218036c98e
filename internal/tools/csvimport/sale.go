package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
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
		{field: salePriceField, name: "sale_price", keywords: []string{"saleprice", "salesprice", "pricesale"}, isOptional: true, isMoney: true, parse: allowEmptyCell((*numberParser).parseMoney)},
		{field: saleStartField, name: "sale_starts_at", keywords: []string{"salestart"}, isOptional: true, parse: allowEmptyCell(parseTime)},
		{field: saleEndField, name: "sale_ends_at", keywords: []string{"saleend"}, isOptional: true, parse: allowEmptyCell(parseTime)},
		{field: saleLimitField, name: "sale_purchase_limit", keywords: []string{"salelimit", "salepurchaselimit"}, isOptional: true, parse: allowEmptyCell((*numberParser).parseCount)},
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

// timePattern has the spellings of spreadsheets, databases and strftime: the date, the hour, the rest of the time, and the zone's hours and minutes.
var timePattern = regexp.MustCompile(`^(?i)(\d{4}-\d\d-\d\d)[T ](\d\d?)(:\d\d:\d\d(?:\.\d+)?) ?(?:Z|UTC|GMT|([+-]\d\d)(?::?(\d\d))?)$`)

// parseTime guesses no time zone.
func parseTime(_ *numberParser, text string) (int64, error) {
	match := timePattern.FindStringSubmatch(text)
	if match == nil {
		return 0, errors.New("must be a time with its seconds and its zone, such as 2027-02-01T09:00:00Z or 2027-02-01 10:00:00+01:00")
	}
	milliseconds, err := decode.ParseTime(fmt.Sprintf("%sT%02s%s%s:%02s", match[1], match[2], match[3], cmp.Or(match[4], "+00"), match[5]))
	if err != nil || milliseconds < 0 || milliseconds > schema.MaxTime {
		return 0, errors.New("is not an existing date and time from 1970 on")
	}
	return milliseconds, nil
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

// inheritLimit completes the sale of a row from a file without sale_purchase_limit. The limit stays with an amended sale,
// whose interval overlaps the stored one. For another sale, either choice could be the wrong one.
func inheritLimit(sale, stored *client.Sale) error {
	if stored == nil || stored.PurchaseLimit == nil {
		return nil
	}
	if !sale.StartsAt.Before(stored.EndsAt) || !stored.StartsAt.Before(sale.EndsAt) {
		return fmt.Errorf("the file replaces a sale that has the sale_purchase_limit %d; add that column, with an empty cell for no limit", *stored.PurchaseLimit)
	}
	sale.PurchaseLimit = stored.PurchaseLimit
	return nil
}

func (c change) changesSale() bool {
	return slices.ContainsFunc(c.columns, func(column column) bool { return column.field.isOfSale() })
}
