package csvimport

import (
	"context"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/client"
)

const uploadConcurrency = 8

// File is a completely checked input file.
type File[T any] struct {
	Rows []T
	// IgnoredColumns lists the headings that match no field.
	IgnoredColumns []string
}

// ReadSKUs reads the columns sku, price, stock and, optionally, purchase_limit.
func ReadSKUs(input io.Reader, format NumberFormat) (*File[client.NewSKU], error) {
	columns := []column{
		{name: "sku"}, {name: "price", aliases: []string{"unit_price"}}, {name: "stock", aliases: []string{"quantity", "qty"}},
		{name: "purchase_limit", aliases: []string{"limit"}, isOptional: true},
	}
	return readFile(input, format, columns, func(t *table, numbers *numberParser, name string) client.NewSKU {
		price, err := numbers.parseMoney(t.getCell(1))
		t.checkCell(1, err)
		stock, err := numbers.parseCount(t.getCell(2))
		t.checkCell(2, err)
		sku := client.NewSKU{SKU: name, Price: price, Stock: stock}
		if text := t.getCell(3); text != "" {
			limit, err := numbers.parseCount(text)
			t.checkCell(3, err)
			sku.PurchaseLimit = &limit
		}
		return sku
	})
}

// ReadAccounts reads the columns customer_id and balance.
func ReadAccounts(input io.Reader, format NumberFormat) (*File[client.NewAccount], error) {
	columns := []column{{name: "customer_id", aliases: []string{"customer"}}, {name: "balance"}}
	return readFile(input, format, columns, func(t *table, numbers *numberParser, name string) client.NewAccount {
		balance, err := numbers.parseMoney(t.getCell(1))
		t.checkCell(1, err)
		return client.NewAccount{CustomerID: name, Balance: balance}
	})
}

func readFile[T any](input io.Reader, format NumberFormat, columns []column, parseRow func(*table, *numberParser, string) T) (*File[T], error) {
	if err := format.validate(); err != nil {
		return nil, err
	}
	t, err := openTable(input, columns)
	if err != nil {
		return nil, err
	}
	file, numbers := &File[T]{IgnoredColumns: t.listIgnoredColumns()}, &numberParser{NumberFormat: format}
	if err := t.readRows(func(name string) { file.Rows = append(file.Rows, parseRow(t, numbers, name)) }); err != nil {
		return nil, err
	}
	return file, nil
}

// Upload passes rows to create in parallel requests, and reports the running counts to onProgress, one call at a time.
func Upload[T any](
	ctx context.Context, rows []T, create func(context.Context, []T) (client.CreateCounts, error), onProgress func(client.CreateCounts),
) (client.CreateCounts, error) {
	var total client.CreateCounts
	var mutex sync.Mutex
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(uploadConcurrency)
	for chunk := range slices.Chunk(rows, client.MaxBulkRows) {
		writers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			counts, err := create(ctx, chunk)
			mutex.Lock()
			defer mutex.Unlock()
			total.Created += counts.Created
			total.Existing += counts.Existing
			onProgress(total)
			return err
		})
	}
	err := writers.Wait()
	return total, err
}
