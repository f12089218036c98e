package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

func TestRestoreKeepsHoldsAndSales(t *testing.T) {
	t.Parallel()
	directory, lines := t.TempDir(), []client.Line{{SKU: "tent", Quantity: 1, UnitPrice: 60}}
	newHold := func(key string, ttl time.Duration) client.HoldRequest {
		return client.HoldRequest{CustomerID: "alice", IdempotencyKey: key, Lines: lines, TTL: ttl}
	}
	holdIDs := map[string]string{}
	newCheckout := func(key string) client.CheckoutRequest {
		return client.CheckoutRequest{CustomerID: "alice", IdempotencyKey: "order of " + key, Lines: lines, HoldID: holdIDs[key]}
	}
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store, ctx := createShop(t, c, 10, 1000), t.Context()
		sale := &client.Sale{Price: 60, StartsAt: time.Now().Add(-time.Hour), EndsAt: time.Now().Add(time.Hour), PurchaseLimit: new(int64(3))}
		_, err := store.PatchSKU(ctx, "tent", client.SKUPatch{Sale: sale})
		c.RequireNoError(err)
		for _, request := range []client.HoldRequest{newHold("released", time.Hour), newHold("used", time.Hour), newHold("active", time.Hour), newHold("expired", time.Second)} {
			hold, err := store.CreateHold(ctx, request)
			c.RequireNoError(err)
			switch holdIDs[request.IdempotencyKey] = hold.HoldID; request.IdempotencyKey {
			case "released":
				_, err = store.ReleaseHold(ctx, hold.HoldID)
			case "used":
				_, err = store.Checkout(ctx, newCheckout("used"))
			}
			c.RequireNoError(err)
		}
		c.RequireCommand("stop-writes") // The last hold normally becomes due only after this.
		takeBackup(c, directory)
	})
	for name, groupCounts := range restoreTargets {
		runStep(t, name, clustertest.Options{GroupCounts: groupCounts}, func(t *testing.T, c *clustertest.Cluster) {
			c.RequireCommand("restore", "--from", directory)
			c.RequireNoError(c.Restart(devcluster.RestartOptions{}, c.ListNodes()...))
			store, ctx := openGoClient(t, getAdminConfig(c)), t.Context()
			for status, holdID := range holdIDs {
				clustertest.WaitUntil(t, "a hold is "+status, func() error {
					if hold, err := store.GetHold(ctx, holdID); err != nil || string(hold.Status) != status {
						return fmt.Errorf("got %+v: %w", hold, err)
					}
					return nil
				})
			}
			if replay, err := store.CreateHold(ctx, newHold("used", time.Hour)); err != nil || !replay.IsReplayed || replay.HoldID != holdIDs["used"] {
				t.Errorf("the retry of a hold returned %+v and the error %v", replay, err)
			}
			_, err := store.CreateHold(ctx, newHold("third unit", time.Hour))
			c.RequireNoError(err)
			if _, err := store.CreateHold(ctx, newHold("fourth unit", time.Hour)); !errors.Is(err, client.PurchaseLimitExceeded) {
				t.Errorf("a fourth unit returned the error %v, expected purchase_limit_exceeded", err)
			}
			_, err = store.Checkout(ctx, newCheckout("active"))
			c.RequireNoError(err)
			if sku, err := store.GetSKU(ctx, "tent"); err != nil || sku.Stock != 7 {
				t.Errorf("the SKU is %+v with the error %v, expected the stock 7", sku, err)
			}
			c.RequireCommand("audit")
		})
	}
}
