package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func buyTentByCard(t *testing.T, c *clustertest.Cluster, store *client.Client, customerID string) *client.Order {
	t.Helper()
	request := newTentCheckout("cart", 1)
	request.CustomerID, request.Payment = customerID, client.Payment{Authorization: "auth", Amount: 100}
	order, err := store.Checkout(t.Context(), request)
	c.RequireNoError(err)
	return order
}

func TestWaitingPartitionsGetEachEventOnceAcrossFailover(t *testing.T) {
	t.Parallel()
	const partitionCount, orderCount = 7, 40
	c := clustertest.Start(t, clustertest.Options{GroupCounts: restoreTargets["more groups"]})
	store := createShop(t, c, orderCount, 0)
	consumer := openGoClient(t, client.Config{Endpoints: c.ListAPIURLs(), Token: c.Tokens.Events[0]})
	orderIDs, errs := make(chan string, partitionCount*orderCount), make(chan error, partitionCount)
	for index := range partitionCount {
		go func() {
			for options := (client.ListOptions{Partition: client.Partition{Index: index, Count: partitionCount}, Wait: 30 * time.Second, PageSize: 2}); ; {
				page, err := consumer.GetEvents(t.Context(), options)
				if err != nil {
					errs <- err
					return
				}
				for _, event := range page.Data {
					orderIDs <- event.OrderID
				}
				options.Cursor = page.NextCursor
			}
		}()
	}
	for i := range orderCount {
		if i == orderCount/2 {
			c.RequireNoError(c.Kill(c.RequireLeader("order-0")))
		}
		expected := buyTentByCard(t, c, store, fmt.Sprint("customer-", i)).OrderID
		select {
		case actual := <-orderIDs:
			if actual != expected {
				t.Fatalf("the event is of the order %s, expected %s", actual, expected)
			}
		case err := <-errs:
			t.Fatal(err)
		case <-time.After(20 * time.Second):
			t.Fatalf("no waiting consumer got the event of order %d", i)
		}
	}

	page, err := consumer.GetEvents(t.Context(), client.ListOptions{Partition: client.Partition{Index: 0, Count: 2}})
	c.RequireNoError(err)
	for _, other := range []client.Partition{{Index: 1, Count: 2}, {Index: 0, Count: 3}, {}} {
		if _, err := consumer.GetEvents(t.Context(), client.ListOptions{Partition: other, Cursor: page.NextCursor}); !errors.Is(err, client.InvalidRequest) {
			t.Errorf("the partition %+v has the error %v for the cursor of 0/2", other, err)
		}
	}
	if _, err := consumer.GetSKU(t.Context(), "tent"); !errors.Is(err, client.Code("forbidden")) {
		t.Errorf("a read of a SKU with the events token has the error %v", err)
	}
}

func TestOlderConfigurationGetsEventsToken(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	path := filepath.Join(c.GetConfigDirectory(), "events.token")
	c.RequireNoError(os.Remove(path))
	c.RequireNoError(c.Reload())
	c.RequireCommand("rotate-token", "events")
	c.RequireNoError(c.Reload())
	token, err := os.ReadFile(path)
	c.RequireNoError(err)
	consumer := openGoClient(t, client.Config{Endpoints: c.ListAPIURLs(), Token: strings.TrimSpace(string(token))})
	clustertest.WaitUntil(t, "a node has reloaded its tokens", func() error {
		_, err := consumer.GetEvents(t.Context(), client.ListOptions{})
		return err
	})
}

func TestTimeFiltersAndAvailabilityLookup(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GroupCounts: restoreTargets["more groups"]})
	store := createShop(t, c, 20, 0)
	var times []time.Time
	for i := range 12 {
		times = append(times, buyTentByCard(t, c, store, fmt.Sprint("customer-", i)).CreatedAt)
	}
	for _, bounds := range [][2]time.Time{{times[3], times[9]}, {times[3].Add(1), times[9].Add(1)}, {{}, times[5]}, {times[5], {}}, {times[9], times[3]}} {
		options := client.ListOptions{CreatedFrom: bounds[0], CreatedBefore: bounds[1], PageSize: 2}
		expected := len(slices.DeleteFunc(slices.Clone(times), func(createdAt time.Time) bool {
			return createdAt.Before(bounds[0]) || !bounds[1].IsZero() && !createdAt.Before(bounds[1])
		}))
		orderCount, chargeCount := countListRows(t, store.ListOrders(t.Context(), options)), countListRows(t, store.ListCharges(t.Context(), options))
		if orderCount != expected || chargeCount != expected {
			t.Errorf("the bounds %v select %d orders and %d charges, expected %d", bounds, orderCount, chargeCount, expected)
		}
	}

	names := []string{"tent", "tent"}
	for i := range 1200 {
		names = append(names, fmt.Sprint("missing-", i))
	}
	_, err := store.GetSKU(t.Context(), "tent") // It waits for the last decision.
	c.RequireNoError(err)
	rows, err := openGoClient(t, client.Config{Endpoints: c.ListAPIURLs(), Token: c.Tokens.Storefront[0]}).FindAvailability(t.Context(), names)
	if expected := []client.Availability{{SKU: "tent", Price: 100, OnSale: true, MinStock: 8, MaxStock: 8}}; err != nil || !slices.Equal(rows, expected) {
		t.Errorf("got %+v and the error %v, expected %+v", rows, err, expected)
	}
}
