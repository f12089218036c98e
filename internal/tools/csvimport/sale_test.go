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
}

func (*saleStore) FindSKUs(context.Context, []string) ([]client.SKU, error) {
	sale := &client.Sale{Price: 5, StartsAt: time.UnixMilli(1000), EndsAt: time.UnixMilli(2000), PurchaseLimit: new(int64(2))}
	return []client.SKU{{SKU: "a", Price: 1, Stock: 1, OnSale: true, Sale: sale}}, nil
}

func (s *saleStore) PatchSKU(_ context.Context, _ string, patch client.SKUPatch) (*client.SKU, error) {
	s.patch = patch
	return new(client.SKU), nil
}

func TestUpdateReplacesOrClearsSale(t *testing.T) {
	for row, expected := range map[string]string{
		"a,1,1,5,1970-01-01T00:00:01Z,1970-01-01 01:00:02+01:00": "no patch",
		"a,1,1,4,1970-01-01T00:00:01Z,1970-01-01T00:00:03Z":      "price 4 until 3000 with limit 2",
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
