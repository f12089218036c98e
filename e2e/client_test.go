package e2e

import (
	"errors"
	"fmt"
	"iter"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func getAdminConfig(c *clustertest.Cluster) client.Config {
	return client.Config{Endpoints: c.ListAPIURLs(), Token: c.Tokens.Admin[0]}
}

func openGoClient(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	store, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return store
}

// createShop creates the SKU "tent" at price 100 and the account "alice".
func createShop(t *testing.T, c *clustertest.Cluster, stock, balance int64) *client.Client {
	t.Helper()
	store := openGoClient(t, getAdminConfig(c))
	_, err := store.CreateSKUs(t.Context(), []client.NewSKU{{SKU: "tent", Price: 100, Stock: stock}})
	c.RequireNoError(err)
	_, err = store.CreateAccounts(t.Context(), []client.NewAccount{{CustomerID: "alice", Balance: balance}})
	c.RequireNoError(err)
	return store
}

func newTentCheckout(key string, quantity int64) client.CheckoutRequest {
	return client.CheckoutRequest{CustomerID: "alice", IdempotencyKey: key, Lines: []client.Line{{SKU: "tent", Quantity: quantity, UnitPrice: 100}}}
}

func countListRows[T any](t *testing.T, rows iter.Seq2[T, error]) (rowCount int) {
	t.Helper()
	for _, err := range rows {
		if err != nil {
			t.Fatal(err)
		}
		rowCount++
	}
	return rowCount
}

func TestGoClient(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, ctx := createShop(t, c, 10, 100_000), t.Context()
	expect := func(value any, err error, isExpected func() bool) {
		t.Helper()
		if err != nil || !isExpected() {
			t.Fatalf("unexpected result %+v, error %v", value, err)
		}
	}

	request := newTentCheckout("first", 2)
	request.Tax, request.Shipping, request.Discount, request.Metadata = 7, 5, 2, map[string]string{"note": "a \"gift\"\n"}
	order, err := store.Checkout(ctx, request)
	expect(order, err, func() bool { return order.Total == 210 && order.Metadata["note"] == request.Metadata["note"] })
	replay, err := store.Checkout(ctx, request)
	expect(replay, err, func() bool { return replay.IsReplayed && replay.OrderID == order.OrderID })
	stored, err := store.GetOrder(ctx, order.OrderID)
	expect(stored, err, func() bool { return stored.CreatedAt.Equal(order.CreatedAt) && stored.IdempotencyKey == "first" })
	charge, err := store.GetCharge(ctx, order.OrderID)
	expect(charge, err, func() bool { return charge.Amount == 210 })

	results := store.CheckoutBatch(ctx, []client.CheckoutRequest{newTentCheckout("first", 1), newTentCheckout("many", 9), newTentCheckout("second", 1)})
	decline, isDecline := errors.AsType[*client.DeclineError](results[1].Err)
	expect(results, results[2].Err, func() bool {
		return errors.Is(results[0].Err, client.IdempotencyKeyReused) && isDecline && decline.Code == client.OutOfStock && decline.SKU == "tent"
	})
	_, err = store.GetOutcome(ctx, "alice", "abandoned")
	expect(err, nil, func() bool { return errors.Is(err, client.NotFound) })
	outcome, err := store.CancelCheckout(ctx, "alice", "abandoned")
	expect(outcome, err, func() bool { return outcome.Code == client.Cancelled })

	receipt, err := store.RefundOrder(ctx, order.OrderID, "refund", true)
	expect(receipt, err, func() bool { return receipt.OrderID == order.OrderID })
	receipt, err = store.Withdraw(ctx, "alice", "withdrawal", 900)
	expect(receipt, err, func() bool { return receipt.Amount == 900 })
	receipt, err = store.AdjustStock(ctx, "tent", "restock", 1000)
	expect(receipt, err, func() bool { return receipt.Delta == 1000 })
	account, err := store.GetAccount(ctx, "alice")
	expect(account, err, func() bool { return account.Balance == 99_000 })
	sku, err := patchTentUntilAnswered(t, c, store, client.SKUPatch{PurchaseLimit: new(int64(3))})
	expect(sku, err, func() bool { return sku.Stock == 1009 && *sku.PurchaseLimit == 3 })
	sku, err = patchTentUntilAnswered(t, c, store, client.SKUPatch{ClearPurchaseLimit: true})
	expect(sku, err, func() bool { return sku.PurchaseLimit == nil })
	availability, err := store.GetAvailability(ctx, "tent")
	expect(availability, err, func() bool { return availability.MaxStock == 1009 })
	status, err := store.GetStatus(ctx)
	expect(status, err, func() bool { return len(status.Groups) > 0 })
	rowCount := countListRows(t, store.ListCustomerOrders(ctx, "alice", client.ListOptions{PageSize: 1})) +
		countListRows(t, store.ListCustomerCharges(ctx, "alice", client.ListOptions{PageSize: 1}))
	expect(rowCount, nil, func() bool { return rowCount == 4 })

	// A key must be the same in a header, a path and a batch.
	const customerID = "a/b ?%é"
	_, err = store.Deposit(ctx, customerID, "deposit", 10_000)
	c.RequireNoError(err)
	for _, key := range []string{`"quoted"`, ` padded\ `, "..", `a/b?c"\`} {
		request = newTentCheckout(key, 1)
		request.CustomerID = customerID
		order, err = store.Checkout(ctx, request)
		expect(order, err, func() bool { return order.IdempotencyKey == key && order.CustomerID == customerID })
		outcome, err = store.GetOutcome(ctx, customerID, key)
		expect(outcome, err, func() bool { return outcome.OrderID == order.OrderID })
		result := store.CheckoutBatch(ctx, []client.CheckoutRequest{request})[0]
		expect(result, result.Err, func() bool { return result.Order.IsReplayed })
	}
}

func TestGoClientBatchesThroughLeaderFailures(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, config := createShop(t, c, 1000, 1_000_000), getAdminConfig(c)
	config.BatchSize = 16
	batching := openGoClient(t, config)
	const checkoutsPerRound = 50
	sendRound := func(round string) {
		results := make(chan error)
		for i := range checkoutsPerRound {
			go func() {
				_, err := batching.Checkout(t.Context(), newTentCheckout(fmt.Sprint(round, i), 1))
				results <- err
			}()
		}
		for range checkoutsPerRound {
			if err := <-results; err != nil {
				t.Errorf("round %s: %v", round, err)
			}
		}
	}
	routing, err := store.GetRouting(t.Context())
	c.RequireNoError(err)
	slot, groupName := int(layout.HashSlot([]byte("alice"))), ""
	for _, group := range routing.Groups {
		if group.Kind == "order" && group.FirstSlot <= slot && slot < group.EndSlot {
			groupName = group.Group
		}
	}
	sendRound("healthy")
	paused := c.RequireLeader(groupName)
	c.RequireNoError(c.Pause(paused))
	sendRound("paused")
	c.RequireNoError(c.Resume(paused))
	c.RequireNoError(c.Kill(c.RequireLeader(groupName)))
	sendRound("killed")
	if actual := countListRows(t, store.ListCustomerCharges(t.Context(), "alice", client.ListOptions{})); actual != 3*checkoutsPerRound {
		t.Fatalf("found %d charges, expected %d", actual, 3*checkoutsPerRound)
	}
}

// patchTentUntilAnswered repeats a patch whose outcome is unknown. Only a change of leader may cause that.
func patchTentUntilAnswered(t *testing.T, c *clustertest.Cluster, store *client.Client, patch client.SKUPatch) (*client.SKU, error) {
	for {
		term := getInventoryTerm(t, c)
		sku, err := store.PatchSKU(t.Context(), "tent", patch)
		if !errors.Is(err, client.ErrOutcomeUnknown) {
			return sku, err
		}
		clustertest.WaitUntil(t, "a new term explains the unknown outcome", func() error {
			if getInventoryTerm(t, c) <= term {
				return err
			}
			return nil
		})
	}
}
