package e2e

import (
	"fmt"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func listEventIDs(t *testing.T, c *clustertest.Cluster) (ids []string) {
	page, err := openGoClient(t, getAdminConfig(c)).GetEvents(t.Context(), client.ListOptions{})
	c.RequireNoError(err)
	for _, event := range page.Data {
		ids = append(ids, event.EventID)
	}
	return ids
}

// A restore whose records are permuted gives a feed like that of an earlier release: not in the order of the attempts.
func TestRestoreKeepsEventsThatAreNotInAttemptOrder(t *testing.T) {
	t.Parallel()
	ordered, permuted := t.TempDir(), t.TempDir()
	var orderedIDs, expected []string
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store := createShop(t, c, 10, 1000)
		for i := range 5 {
			order, err := store.Checkout(t.Context(), newTentCheckout(fmt.Sprint(i), 1))
			if err == nil && i == 0 {
				_, err = store.RefundOrder(t.Context(), order.OrderID, "refund", true)
			}
			c.RequireNoError(err)
		}
		takeBackup(c, ordered)
		orderedIDs = listEventIDs(t, c)
	})
	runStep(t, "permuted", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		c.RequireNoError(restoreThroughProxy(t.Context(), t, c, ordered, func(_ string, action *schema.Maintenance) (bool, bool) {
			if action.Section == schema.RecordSection {
				var records [][]byte
				for reader := codec.NewReader(action.Items); reader.HasMore(); {
					records = append(records, reader.ReadBytes())
				}
				action.Items = nil
				for _, i := range []int{0, 4, 2, 1, 3, 5} {
					action.Items = codec.AppendBytes(action.Items, records[i])
				}
			}
			return false, false
		}))
		takeBackup(c, permuted)
		_, err := openGoClient(t, getAdminConfig(c)).Checkout(t.Context(), newTentCheckout("later", 1))
		c.RequireNoError(err)
		takeBackup(c, permuted)
		if expected = listEventIDs(t, c); len(expected) != 7 || slices.Equal(expected[:6], orderedIDs) {
			t.Fatalf("the events are %v, expected a permutation of %v and one more", expected, orderedIDs)
		}
	})
	runStep(t, "target", clustertest.Options{GroupCounts: restoreTargets["more groups"]}, func(t *testing.T, c *clustertest.Cluster) {
		c.RequireCommand("restore", "--from", permuted)
		if actual := listEventIDs(t, c); !slices.Equal(actual, expected) {
			t.Errorf("the events are %v, expected %v", actual, expected)
		}
	})
}
