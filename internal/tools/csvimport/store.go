package csvimport

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// maxPatchAttemptCount bounds the repeats of one update beside another client's patches.
const maxPatchAttemptCount = 20

// scanRestartDelay lets all nodes learn of a cutover.
const maxScanRestartCount, scanRestartDelay = 1000, time.Second

// Store is the part of client.Client that an import uses.
type Store interface {
	FindSKUs(context.Context, []string) ([]client.SKU, error)
	FindAccounts(context.Context, []string) ([]client.Account, error)
	ListSKUs(context.Context, client.ListOptions) iter.Seq2[client.SKU, error]
	ListAccounts(context.Context, client.ListOptions) iter.Seq2[client.Account, error]
	CreateSKUs(context.Context, []client.NewSKU) (client.CreateCounts, error)
	CreateAccounts(context.Context, []client.NewAccount) (client.CreateCounts, error)
	GetAvailability(context.Context, string) (*client.Availability, error)
	PatchSKU(context.Context, string, client.SKUPatch) (*client.SKU, error)
}

// storedRow is a SKU or an account in the cluster.
type storedRow struct {
	name   string
	values values
	// supplied is the stock or balance that the row would have without orders.
	supplied int64
}

func convertAccount(account client.Account) storedRow {
	return storedRow{account.CustomerID, values{quantityField: account.Balance}, account.Supplied}
}

func convertSKU(sku client.SKU) storedRow {
	stored := storedRow{sku.SKU, defaultValues, sku.Supplied}
	stored.values[priceField], stored.values[quantityField] = sku.Price, sku.Stock
	if sku.PurchaseLimit != nil {
		stored.values[limitField] = *sku.PurchaseLimit
	}
	if !sku.OnSale {
		stored.values[onSaleField] = 0
	}
	if sku.Sale != nil {
		stored.values.setSale(sku.Sale)
	}
	return stored
}

func findRows(ctx context.Context, store Store, kind Kind, names []string, visit func(storedRow)) error {
	if kind == Accounts {
		accounts, err := store.FindAccounts(ctx, names)
		for _, account := range accounts {
			visit(convertAccount(account))
		}
		return err
	}
	skus, err := store.FindSKUs(ctx, names)
	for _, sku := range skus {
		visit(convertSKU(sku))
	}
	return err
}

// scanRows starts again when a resize replaces a group, so visit can get a row several times.
func scanRows(ctx context.Context, store Store, kind Kind, visit func(storedRow)) error {
	err := scanRowsOnce(ctx, store, kind, visit)
	for i := 0; i < maxScanRestartCount && errors.Is(err, client.CursorInvalidated); i++ {
		time.Sleep(scanRestartDelay)
		err = scanRowsOnce(ctx, store, kind, visit)
	}
	return err
}

func scanRowsOnce(ctx context.Context, store Store, kind Kind, visit func(storedRow)) error {
	options := client.ListOptions{PageSize: client.MaxBulkRows}
	if kind == Accounts {
		return visitRows(store.ListAccounts(ctx, options), convertAccount, visit)
	}
	return visitRows(store.ListSKUs(ctx, options), convertSKU, visit)
}

func visitRows[T any](rows iter.Seq2[T, error], convert func(T) storedRow, visit func(storedRow)) error {
	for listed, err := range rows {
		if err != nil {
			return err
		}
		visit(convert(listed))
	}
	return nil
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
		skus[i] = client.NewSKU{SKU: r.name, Price: r.values[priceField], Stock: r.values[quantityField], PurchaseLimit: r.values.getPurchaseLimit(), Sale: r.values.getSale()}
		if r.values[onSaleField] == 0 {
			skus[i].OnSale = new(false)
		}
	}
	return store.CreateSKUs(ctx, skus)
}

// updateRow relies on PatchSKU's If-Match, so that a request that was given up cannot overwrite a later change.
func updateRow(ctx context.Context, store Store, update change) error {
	patch := client.SKUPatch{OmitStock: true}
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
		default:
			patch.Sale = values.getSale()
			patch.ClearSale = patch.Sale == nil
		}
	}
	var err error
	if update.inheritsLimit {
		err = patchWithStoredLimit(ctx, store, update.stored.name, patch)
	} else {
		_, err = store.PatchSKU(ctx, update.stored.name, patch)
	}
	if errors.Is(err, client.ErrOutcomeUnknown) && isUpdateStored(ctx, store, update) {
		return nil
	}
	return err
}

// patchWithStoredLimit takes the sale's limit from the version that it replaces, because a patch sets a sale whole.
func patchWithStoredLimit(ctx context.Context, store Store, sku string, patch client.SKUPatch) (err error) {
	for range maxPatchAttemptCount {
		var current *client.Availability
		if current, err = store.GetAvailability(ctx, sku); err != nil {
			return err
		}
		// A compressing proxy marks the ETag as weak, although it still names the version.
		patch.IfMatch, patch.Sale.PurchaseLimit = strings.TrimPrefix(current.ETag, "W/"), nil
		if err = inheritLimit(patch.Sale, current.Sale); err == nil {
			_, err = store.PatchSKU(ctx, sku, patch)
		}
		if !errors.Is(err, client.PreconditionFailed) {
			break
		}
	}
	return err
}

// isUpdateStored reports whether the row has the file's values. To an import it does not matter whose patch has set them.
func isUpdateStored(ctx context.Context, store Store, update change) (isStored bool) {
	err := findRows(ctx, store, SKUs, []string{update.stored.name}, func(stored storedRow) {
		isStored = !slices.ContainsFunc(update.columns, func(c column) bool { return stored.values[c.field] != update.row.values[c.field] })
	})
	return isStored && err == nil
}
