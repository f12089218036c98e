package e2e

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestSaleOpensOnTimeBetweenDistantZones(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ZoneRoundTrip: 80 * time.Millisecond})
	store, ctx := createShop(t, c, 10, 1000), t.Context()
	for _, sku := range []string{"first", "second", "third"} {
		startsAt := time.Now().Add(1500 * time.Millisecond).Truncate(time.Millisecond)
		sale := &client.Sale{Price: 60, StartsAt: startsAt, EndsAt: startsAt.Add(time.Hour)}
		_, err := store.CreateSKUs(ctx, []client.NewSKU{{SKU: sku, Price: 100, Stock: 1, Sale: sale}})
		c.RequireNoError(err)
		time.Sleep(time.Until(startsAt))
		lines := []client.Line{{SKU: sku, Quantity: 1, UnitPrice: sale.Price}}
		if _, err := store.Checkout(ctx, client.CheckoutRequest{CustomerID: "alice", IdempotencyKey: sku, Lines: lines}); err != nil {
			t.Errorf("a checkout after starts_at returned %v", err)
		}
	}
}
