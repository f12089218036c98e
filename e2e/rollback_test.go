package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

var restoredCopy = devcluster.RestartOptions{Disk: devcluster.OldDisk, Reboot: true}

// Copies taken one node after the other are no consistent point: the database that was copied first lacks later commits.
func TestInconsistentCopiesAreRefused(t *testing.T) {
	t.Parallel()
	for _, databases := range [][]string{{"order", "payment"}, {"payment", "order"}} {
		runStep(t, databases[0]+" first", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
			store := createShop(t, c, 100, 10_000)
			for _, database := range databases {
				_, err := store.Checkout(t.Context(), newTentCheckout("before "+database, 1))
				c.RequireNoError(err)
				_, err = store.GetAccount(t.Context(), "alice") // The read waits for the decision.
				c.RequireNoError(err)
				c.RequireNoError(c.SaveDisk(c.RequireNodes("database:" + database)...))
			}
			c.RequireNoError(c.Kill(c.ListNodes()...))
			c.RequireNoError(c.Restart(restoredCopy, c.ListNodes()...))

			waitForRollbackReport(t, c, databases[0])
			for _, path := range []string{"orders", "charges", "account"} {
				if response, body := sendAPIRequest(t, http.MethodGet, c.ListAPIURLs()[0]+"/v1/customers/alice/"+path, c.Tokens.Admin[0], "", ""); response.StatusCode != http.StatusServiceUnavailable {
					t.Fatalf("the read of %s returned %d %s, expected 503", path, response.StatusCode, body)
				}
			}
			requireCommandError(t, c, "salvage", "status")
		})
	}
}

// Only alice's groups lose a commit. What the others acknowledged on the old disks would be lost when the latest ones return.
func TestAllGroupsOnRolledBackDisksRefuse(t *testing.T) {
	t.Parallel()
	for _, database := range []string{"order", "payment"} {
		t.Run(database, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{})
			store, nodes := createShop(t, c, 100, 10_000), c.RequireNodes("database:"+database)
			c.RequireNoError(c.Kill(nodes...))
			c.RequireNoError(c.SaveDisk(nodes...))
			c.RequireNoError(c.Restart(restoredCopy, nodes...))
			_, err := store.Checkout(t.Context(), newTentCheckout("lost", 1))
			c.RequireNoError(err)
			_, err = store.GetAccount(t.Context(), "alice") // The read waits for the decision.
			c.RequireNoError(err)
			c.RequireNoError(c.Kill(nodes...))
			c.RequireNoError(c.Restart(restoredCopy, nodes...))
			waitForRollbackReport(t, c, database)

			var requests sync.WaitGroup
			requireRefusal := func(method, path, key, body string) {
				requests.Go(func() {
					if response, body := sendAPIRequest(t, method, c.ListAPIURLs()[0]+path, c.Tokens.Admin[0], key, body); response.StatusCode != http.StatusServiceUnavailable {
						t.Errorf("%s %s returned %d %s, expected 503", method, path, response.StatusCode, body)
					}
				})
			}
			for i := range 8 {
				requireRefusal(http.MethodPost, fmt.Sprintf("/v1/customers/c%d/deposits", i), "key", `{"amount": 1}`)
			}
			if database == "order" {
				requireRefusal(http.MethodGet, "/v1/skus/tent", "", "")
			}
			requests.Wait()
		})
	}
}

// findRollbackReporter returns a replica of an order group that names a group of database as rolled back, or nil.
func findRollbackReporter(t *testing.T, c *clustertest.Cluster, database string) *operator.ReplicaReport {
	for _, replica := range listReplicas(c.CollectStatus(t.Context()), c.ListNodes()...) {
		if replica.Kind == "order" && slices.ContainsFunc(replica.Problems, func(problem control.Problem) bool {
			return problem.Kind == control.RolledBackProblem && strings.HasPrefix(problem.Detail, database)
		}) {
			return &replica
		}
	}
	return nil
}

func waitForRollbackReport(t *testing.T, c *clustertest.Cluster, database string) {
	clustertest.WaitUntil(t, "an order group reports the rollback", func() error {
		if findRollbackReporter(t, c, database) == nil {
			return errors.New("no replica has the problem")
		}
		return nil
	})
}

func TestConsistentCopyServesWithNewIDsAndInvalidatesLaterCursors(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store := createShop(t, c, 100, 10_000)
	isIssued := map[string]bool{}
	checkOutAndGetCursor := func(keyPrefix string, count int) string {
		for i := range count {
			order, err := store.Checkout(t.Context(), newTentCheckout(fmt.Sprint(keyPrefix, i), 1))
			c.RequireNoError(err)
			if isIssued[order.OrderID] {
				t.Fatalf("order_id %s was issued twice", order.OrderID)
			}
			isIssued[order.OrderID] = true
		}
		page, err := store.GetEvents(t.Context(), client.ListOptions{})
		c.RequireNoError(err)
		return page.NextCursor
	}
	earlierCursor := checkOutAndGetCursor("before", 3)
	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.RequireNoError(c.SaveDisk(c.ListNodes()...))
	c.RequireNoError(c.Restart(restoredCopy, c.ListNodes()...))
	laterCursor := checkOutAndGetCursor("lost", 10)
	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.RequireNoError(c.Restart(restoredCopy, c.ListNodes()...))
	checkOutAndGetCursor("after", 20)

	if _, err := store.GetEvents(t.Context(), client.ListOptions{Cursor: laterCursor}); !errors.Is(err, client.CursorInvalidated) {
		t.Errorf("a cursor of the lost history returned the error %v, expected cursor_invalidated", err)
	}
	page, err := store.GetEvents(t.Context(), client.ListOptions{Cursor: earlierCursor})
	c.RequireNoError(err)
	if len(page.Data) != 20 {
		t.Errorf("a cursor from before the copy returned %d events, expected 20", len(page.Data))
	}
}
