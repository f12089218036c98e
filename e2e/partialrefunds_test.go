package e2e

import (
	"errors"
	"reflect"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestRestoreKeepsPartialRefundsAndTheEventIDsOfLostOnes(t *testing.T) {
	t.Parallel()
	backup, orderID := t.TempDir(), ""
	part := client.PartialRefund{Amount: 50, Lines: []client.RefundLine{{SKU: "tent", Quantity: 1}}, Restock: true}
	// finishRefunds returns the feed after two more refunds.
	finishRefunds := func(t *testing.T, c *clustertest.Cluster, store *client.Client) []client.Event {
		order, err := store.GetOrder(t.Context(), orderID)
		c.RequireNoError(err)
		charge, err := store.GetCharge(t.Context(), orderID)
		c.RequireNoError(err)
		if expected := []client.RefundLine{{SKU: "tent", Quantity: 3}}; order.RefundedAmount != 150 || charge.RefundedAmount != 150 ||
			order.Status != client.StatusCommitted || !reflect.DeepEqual(order.RefundedLines, expected) {
			t.Errorf("after three refunds the order is %+v, and the charge %+v", order, charge)
		}
		c.RequireCommand("audit")
		_, err = store.RefundPart(t.Context(), orderID, "lost", part)
		c.RequireNoError(err)
		if _, err = store.RefundPart(t.Context(), orderID, "excess", client.PartialRefund{Amount: 301}); !errors.Is(err, client.RefundExceedsOrder) {
			t.Errorf("a refund of 301 of the remaining 300 has the error %v", err)
		}
		_, err = store.RefundOrder(t.Context(), orderID, "remainder", false)
		c.RequireNoError(err)
		c.RequireCommand("audit")
		page, err := store.GetEvents(t.Context(), client.ListOptions{})
		c.RequireNoError(err)
		if len(page.Data) != 6 || page.Data[5].Type != client.EventOrderPartiallyRefunded || page.Data[5].Refund.Amount != 300 || page.Data[5].Order.Status != client.StatusRefunded {
			t.Fatalf("the feed is %+v, expected the order and five refunds, of which the last returns 300", page.Data)
		}
		return page.Data
	}
	var original []client.Event
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store := createShop(t, c, 10, 1000)
		order, err := store.Checkout(t.Context(), newTentCheckout("cart", 5))
		c.RequireNoError(err)
		orderID = order.OrderID
		for _, key := range []string{"first", "second", "third"} {
			_, err = store.RefundPart(t.Context(), orderID, key, part)
			c.RequireNoError(err)
		}
		takeBackup(c, backup)
		original = finishRefunds(t, c, store)
	})
	runStep(t, "target", clustertest.Options{GroupCounts: restoreTargets["more groups"]}, func(t *testing.T, c *clustertest.Cluster) {
		c.RequireCommand("restore", "--from", backup)
		store := openGoClient(t, getAdminConfig(c))
		if receipt, err := store.RefundPart(t.Context(), orderID, "second", part); err != nil || !receipt.IsReplayed || receipt.RefundID != original[2].Refund.RefundID {
			t.Errorf("the replay is %+v with the error %v, expected the refund of %+v", receipt, err, original[2])
		}
		for i, event := range finishRefunds(t, c, store) {
			isLost := i >= 4
			if isLost && (event.EventID != original[i].EventID || event.Refund.RefundID == original[i].Refund.RefundID) || !isLost && !reflect.DeepEqual(event, original[i]) {
				t.Errorf("event %d is %+v, and was %+v; expected a new refund_id and a new time exactly for a lost refund", i, event, original[i])
			}
		}
	})
}
