package e2e

import (
	"reflect"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

// refundOrder returns the refund's event, after it has compared that with the response.
func refundOrder(t *testing.T, store *client.Client, orderID string) client.Event {
	t.Helper()
	receipt, err := store.RefundOrder(t.Context(), orderID, "refund-"+orderID, true)
	if err != nil {
		t.Fatal(err)
	}
	expected := client.Refund{RefundID: receipt.RefundID, Amount: receipt.Amount, Lines: receipt.Lines, Restock: true}
	page, err := store.GetEvents(t.Context(), client.ListOptions{})
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range page.Data {
		if event.OrderID == orderID && reflect.DeepEqual(event.Refund, &expected) && expected.RefundID != "" &&
			expected.Amount == event.Order.Total && reflect.DeepEqual(expected.Lines, []client.RefundLine{{SKU: "tent", Quantity: 2}}) {
			return event
		}
	}
	t.Fatalf("the feed %+v lacks the refund %+v, or that does not cover its order", page.Data, expected)
	return client.Event{}
}

func TestRestoreKeepsRefundIDsAndRepeatsNone(t *testing.T) {
	t.Parallel()
	backup := t.TempDir()
	var kept, lost client.Event
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store := createShop(t, c, 10, 1000)
		var orderIDs []string
		for _, key := range []string{"cart-1/1", "cart-2/1"} {
			order, err := store.Checkout(t.Context(), newTentCheckout(key, 2))
			c.RequireNoError(err)
			orderIDs = append(orderIDs, order.OrderID)
		}
		kept = refundOrder(t, store, orderIDs[0])
		takeBackup(c, backup)
		lost = refundOrder(t, store, orderIDs[1])
	})
	runStep(t, "target", clustertest.Options{GroupCounts: restoreTargets["more groups"]}, func(t *testing.T, c *clustertest.Cluster) {
		c.RequireCommand("restore", "--from", backup)
		store := openGoClient(t, getAdminConfig(c))
		if replayed := refundOrder(t, store, kept.OrderID); !reflect.DeepEqual(replayed, kept) {
			t.Errorf("the restored event is %+v, expected %+v", replayed, kept)
		}
		repeated := refundOrder(t, store, lost.OrderID)
		if id := repeated.Refund.RefundID; repeated.EventID != lost.EventID || id == lost.Refund.RefundID || id == kept.Refund.RefundID {
			t.Errorf("the repeated refund has the IDs %s and %s, and the lost one %s and %s; expected the same event_id and a new refund_id",
				repeated.EventID, id, lost.EventID, lost.Refund.RefundID)
		}
	})
}
