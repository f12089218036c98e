package csvimport

import (
	"context"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Store is the part of client.Client that an import uses.
type Store interface {
	FindSKUs(context.Context, []string) ([]client.SKU, error)
	FindAccounts(context.Context, []string) ([]client.Account, error)
	CreateSKUs(context.Context, []client.NewSKU) (client.CreateCounts, error)
	CreateAccounts(context.Context, []client.NewAccount) (client.CreateCounts, error)
	PatchSKU(context.Context, string, client.SKUPatch) (*client.SKU, error)
}

// storedRow is a SKU or an account in the cluster.
type storedRow struct {
	name   string
	values values
	// supplied is the stock or balance that the row would have without orders.
	supplied int64
}

func findRows(ctx context.Context, store Store, kind Kind, names []string) (rows []storedRow, err error) {
	if kind == Accounts {
		accounts, err := store.FindAccounts(ctx, names)
		for _, account := range accounts {
			rows = append(rows, storedRow{account.CustomerID, values{quantityField: account.Balance}, account.Supplied})
		}
		return rows, err
	}
	skus, err := store.FindSKUs(ctx, names)
	for _, sku := range skus {
		stored := storedRow{sku.SKU, values{priceField: sku.Price, quantityField: sku.Stock, limitField: schema.NoPurchaseLimit}, sku.Supplied}
		if sku.PurchaseLimit != nil {
			stored.values[limitField] = *sku.PurchaseLimit
		}
		if sku.OnSale {
			stored.values[onSaleField] = 1
		}
		rows = append(rows, stored)
	}
	return rows, err
}

func (v *values) getPurchaseLimit() *int64 {
	if v[limitField] == schema.NoPurchaseLimit {
		return nil
	}
	return &v[limitField]
}

func createRows(ctx context.Context, store Store, kind Kind, rows []*row) (client.CreateCounts, error) {
	if kind == Accounts {
		accounts := make([]client.NewAccount, len(rows))
		for i, r := range rows {
			accounts[i] = client.NewAccount{CustomerID: r.name, Balance: r.values[quantityField]}
		}
		return store.CreateAccounts(ctx, accounts)
	}
	skus := make([]client.NewSKU, len(rows))
	for i, r := range rows {
		skus[i] = client.NewSKU{SKU: r.name, Price: r.values[priceField], Stock: r.values[quantityField], PurchaseLimit: r.values.getPurchaseLimit()}
		if r.values[onSaleField] == 0 {
			skus[i].OnSale = new(false)
		}
	}
	return store.CreateSKUs(ctx, skus)
}

// updateRow relies on PatchSKU's If-Match, so that a request that was given up cannot overwrite a later change.
func updateRow(ctx context.Context, store Store, update change) error {
	var patch client.SKUPatch
	values := &update.row.values
	for _, c := range update.columns {
		switch c.field {
		case priceField:
			patch.Price = &values[priceField]
		case limitField:
			patch.PurchaseLimit = values.getPurchaseLimit()
			patch.ClearPurchaseLimit = patch.PurchaseLimit == nil
		case onSaleField:
			patch.OnSale = new(values[onSaleField] != 0)
		}
	}
	_, err := store.PatchSKU(ctx, update.stored.name, patch)
	return err
}
