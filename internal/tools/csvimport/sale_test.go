package csvimport

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

const saleHeader = "sku,price,stock,sale_price,sale_starts_at,sale_ends_at\n"

func TestIncompleteSaleIsRefused(t *testing.T) {
	for input, expectedError := range map[string]string{
		"sku,price,stock,sale_price,sale_starts_at\na,1,1,,\n":             "needs all of the columns",
		saleHeader + "a,1,1,5,,2027-02-01T10:00:00Z\n":                     "without a sale, leave all its cells empty",
		saleHeader + "a,1,1,5,2027-02-01T10:00:00Z,2027-02-01T10:00:00Z\n": "is not before sale_ends_at",
		saleHeader + "a,1,1,5,2027-02-01 09:00,2027-02-01T10:00:00Z\n":     "must be a time with its seconds and its zone",
	} {
		importCase{input: input, expectedError: expectedError}.check(t)
	}
}

func TestSalePriceWithoutTimesIsIgnored(t *testing.T) {
	result := importCase{input: "SKU,Regular price,Stock,Sale price\na,9,1,5\n", expectedNames: []string{"a"}}.check(t)
	if !slices.Equal(result.IgnoredColumns, []string{"Sale price"}) {
		t.Errorf("the ignored columns are %q, expected Sale price", result.IgnoredColumns)
	}
}

func TestSalePriceCanBeChosenAsPrice(t *testing.T) {
	file, err := Read(strings.NewReader("SKU,Stock,Sale price\na,1,5\n"), Options{Kind: SKUs, Headings: map[string]string{"price": "Sale price"}})
	if err != nil || file.rows[0].values[priceField] != 5 || file.rows[0].values.getSale() != nil {
		t.Errorf("got %+v and the error %v, expected the price 5 and no sale", file, err)
	}
}

// saleStore has one SKU with a sale, and records its patch.
type saleStore struct {
	Store
	patch client.SKUPatch
	// Another client raises the limit by 1 after each of the first concurrentPatchCount reads.
	version, concurrentPatchCount int64
}

func (s *saleStore) readSale() *client.Sale {
	sale := &client.Sale{Price: 5, StartsAt: time.UnixMilli(1000), EndsAt: time.UnixMilli(2000), PurchaseLimit: new(2 + s.version)}
	s.version = min(s.version+1, s.concurrentPatchCount)
	return sale
}

func (s *saleStore) FindSKUs(context.Context, []string) ([]client.SKU, error) {
	return []client.SKU{{SKU: "a", Price: 1, Stock: 1, OnSale: true, Sale: s.readSale()}}, nil
}

func (s *saleStore) GetAvailability(context.Context, string) (*client.Availability, error) {
	etag := fmt.Sprint(s.version)
	return &client.Availability{ETag: etag, Sale: s.readSale()}, nil
}

func (s *saleStore) PatchSKU(_ context.Context, _ string, patch client.SKUPatch) (*client.SKU, error) {
	if patch.IfMatch != "" && patch.IfMatch != fmt.Sprint(s.version) {
		return nil, client.PreconditionFailed
	}
	s.patch = patch
	return new(client.SKU), nil
}

func TestUpdateReplacesOrClearsSale(t *testing.T) {
	for row, expected := range map[string]string{
		"a,1,1,5,1970-01-01T00:00:01Z,1970-01-01 01:00:02+01:00": "no patch",
		"a,1,1,4,1970-01-01T00:00:01Z,1970-01-01T00:00:03Z":      "price 4 until 3000 with limit 2",
		"a,1,1,4,1970-01-01T00:00:02Z,1970-01-01T00:00:03Z":      "replaces a sale that has the sale_purchase_limit 2",
		"a,1,1,,,": "cleared",
		"a,1,1":    "the row has no sale_price cell, and the stored value is 5",
	} {
		store := new(saleStore)
		file, err := Read(strings.NewReader(saleHeader+row+"\n"), Options{Kind: SKUs, IsUpdate: true})
		if err == nil {
			_, err = file.Import(t.Context(), store, false, func(int, int) {})
		}
		actual := "no patch"
		switch sale := store.patch.Sale; {
		case err != nil:
			actual = err.Error()
		case store.patch.ClearSale:
			actual = "cleared"
		case sale != nil:
			actual = fmt.Sprintf("price %d until %d with limit %d", sale.Price, sale.EndsAt.UnixMilli(), *sale.PurchaseLimit)
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("the row %q gave %q, expected %q", row, actual, expected)
		}
	}
}

func TestUpdateKeepsConcurrentChangeOfSaleLimit(t *testing.T) {
	store := &saleStore{concurrentPatchCount: 3}
	file, err := Read(strings.NewReader(saleHeader+"a,1,1,4,1970-01-01T00:00:01Z,1970-01-01T00:00:02Z\n"), Options{Kind: SKUs, IsUpdate: true})
	if err == nil {
		_, err = file.Import(t.Context(), store, false, func(int, int) {})
	}
	if sale := store.patch.Sale; err != nil || sale.Price != 4 || *sale.PurchaseLimit != 5 {
		t.Errorf("got the sale %+v and the error %v, expected the price 4 and the latest limit, 5", sale, err)
	}
}

func TestSpellingsOfTimeZonesGiveOneTime(t *testing.T) {
	expected := time.Date(2027, 2, 1, 9, 0, 0, 0, time.UTC).UnixMilli()
	for _, text := range []string{"T10:00:00+0100", " 10:00:00 +0100", " 10:00:00+01", " 10:00:00 +01:00", " 9:00:00 UTC", "T09:00:00.000Z", " 05:30:00-0330"} {
		if actual, err := parseTime(nil, "2027-02-01"+text); actual != expected {
			t.Errorf("%q gave %d and the error %v, expected %d", text, actual, err, expected)
		}
	}
	if _, err := parseTime(nil, "2027-02-30T09:00:00Z"); !strings.Contains(fmt.Sprint(err), "not an existing date") {
		t.Errorf("30 February gave the error %v", err)
	}
}

func TestAmbiguousDiscountsAreRefused(t *testing.T) {
	const times, timeCells = ",sale_starts_at,sale_ends_at\n", ",2027-02-01T09:00:00Z,2027-02-01T10:00:00Z\n"
	for _, test := range []struct {
		input, expectedError string
		headings             map[string]string
	}{
		{input: "sku,price,stock,on_sale,purchasable\na,9,1,false,true\n", expectedError: `"on_sale" and "purchasable" could both be on_sale`},
		{input: "sku,price,stock,on_sale,purchasable\na,9,1,false,true\n", headings: map[string]string{"on_sale": "purchasable"}},
		{input: "sku,price,stock,sale_price,on_sale\na,9,1,5,true\nb,9,1,,false\n", expectedError: `"on_sale" may mean discounted`},
		{input: "sku,price,stock,sale_price,on_sale\na,9,1,5,true\nb,9,1,,false\n", headings: map[string]string{"on_sale": "on_sale"}},
		{input: "sku,price,stock,sale_price,on_sale\na,9,1,,true\nb,9,1,,false\n"},
		{input: "sku,price,stock,on_sale,sale_price" + times + "a,9,1,false,,,\n"},
		{input: "sku,price,stock,Sale price,Sale price incl. tax" + times + "a,9,1,5,6" + timeCells, expectedError: "could both be sale_price"},
		{input: "sku,price,stock,Sale price,Sale price incl. tax" + times + "a,9,1,5,5" + timeCells},
		{input: "sku,price,stock,Sale price,Date sale price starts\na,9,1,5,2027-02-01 0:00:00\n", expectedError: "row 2 schedules a sale"},
		{input: "sku,price,stock,sale_price,date_on_sale_to\na,9,1,5,2999-02-01T00:00:00\n", expectedError: "row 2 schedules a sale"},
		{input: "sku,price,stock,Sale price,Date sale price starts\na,9,1,5,\n"},
		{input: "sku,stock,Price €,Sale price ($)" + times + "a,1,9,5" + timeCells, expectedError: "not in the currency of the file, €"},
		{input: "sku,stock,Price €\na,1,$9\n", expectedError: "not in the currency of the file, €"},
		{input: "sku,stock,Price €\na,1,9 EUR\n"},
		{input: "sku,stock,Price €\na,1,9 kr\n", expectedError: "not in the currency of the file, €"},
		{input: "sku,stock,price,Currency\na,1,9,€\nb,1,9,zł\n", expectedError: "one currency"},
		{input: "sku,stock,price,Currency\na,1,9,US$\nb,1,9,CA$\n", expectedError: "one currency"},
		{input: "sku,stock,price,Currency\na,1,R$ 9,BRL\n"},
		{input: "sku,stock,price,Currency\na,1,Fr. 9,CHF\n"},
		{input: "sku,price,stock,Sale price,Wholesale vendor,Last sale date\na,9,1,5,Acme,2020-12-01\n"},
		{input: "sku,price,stock,Sale price,Date sale price starts,Date sale price ends\na,9,1,5,2020-01-01,2020-01-05 23:59:59\n"},
		{input: "sku,price,stock,sale_price,on_sale\na,9,1,5,true\nb,9,1,0,false\n", expectedError: "may mean discounted"},
		{input: "sku,price,stock,sale_price,on_sale\na,9,1,5,true\nb,9,1,9,false\n", expectedError: "may mean discounted"},
		{input: "sku,price,stock,Compare at price,On sale\na,5,1,9,true\nb,9,1,,false\n", expectedError: "may mean discounted"},
		{
			input: "sku,stock,USD,CAD" + times + "a,1,9,5" + timeCells, expectedError: "not in the currency of the file, USD",
			headings: map[string]string{"price": "USD", "sale_price": "CAD"},
		},
	} {
		_, err := Read(strings.NewReader(test.input), Options{Kind: SKUs, NumberFormat: NumberFormat{Decimals: new(2)}, Headings: test.headings})
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%q with the headings %v gave the error %v, expected %q", test.input, test.headings, err, test.expectedError)
		}
	}
}

func TestSaleUpdateSkipsParentRows(t *testing.T) {
	input := "Type,SKU,Sale price,sale_starts_at,sale_ends_at\nvariable,jacket,,,\nvariation,a,5,2027-02-01T09:00:00Z,2027-02-01T10:00:00Z\n"
	if file, err := Read(strings.NewReader(input), Options{Kind: SKUs, IsUpdate: true}); err != nil || len(file.rows) != 1 || file.skippedRowCount != 1 {
		t.Errorf("got %+v and the error %v, expected one row and one skipped row", file, err)
	}
}
