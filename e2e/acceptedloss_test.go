package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// Each fixture release-N is a cluster whose trust-disk continued without alice's payments for lost-deposit, lost-sale and lost-card-sale,
// which used auth-1. Only the third release recorded that. She also has the orders kept-sale and later-sale.
const (
	acceptedLossDirectory = "testdata/acceptedloss"
	tentLines             = `"lines": [{"sku": "tent", "quantity": 1, "unit_price": 100}]`
)

func openFixtureDirectory(t *testing.T, path string) (directory string) {
	directory = t.TempDir()
	if err := errors.Join(extractArchive(path, directory), createFixtureConfig(t, directory)); err != nil {
		t.Fatal(err)
	}
	return directory
}

// requireSalvageRefusal repeats a write while its group is starting.
func requireSalvageRefusal(t *testing.T, c *clustertest.Cluster, method, path, key, body string, headers ...string) {
	t.Helper()
	clustertest.WaitUntil(t, path+" is refused", func() error {
		response, answer := sendAPIRequest(t, method, c.ListAPIURLs()[0]+path, c.Tokens.Admin[0], key, body, headers...)
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("%s %s returned %d %s, expected 503", method, path, response.StatusCode, answer)
		}
		if !strings.Contains(answer, `"salvage_required"`) {
			return errors.New(answer)
		}
		return nil
	})
}

func requireOnlyReads(t *testing.T, c *clustertest.Cluster) {
	const checkouts = "/v1/customers/alice/checkouts"
	requireSalvageRefusal(t, c, http.MethodPost, checkouts, "reuse", `{`+tentLines+`, "payment": {"authorization": "auth-1", "amount": 100}}`)
	clustertest.WaitUntil(t, "every group names salvage", func() error {
		output, err := c.RunCommand("status")
		if count := strings.Count(output, "salvage_required"); err == nil || count < len(c.GetConfig().Layout.Groups) {
			return fmt.Errorf("status returned the error %w and the output:\n%s", err, output)
		}
		return nil
	})
	s := openShop(t, c)
	sku, lostSale := s.requireTotals(6, 800), s.buy("lost-sale", 1, "")
	requireSalvageRefusal(t, c, http.MethodPost, checkouts, "new", `{`+tentLines+`}`)
	requireSalvageRefusal(t, c, http.MethodPost, checkouts+"/new/cancel", "", "")
	requireSalvageRefusal(t, c, http.MethodPost, "/v1/orders/"+lostSale.OrderID+"/refunds", "refund", `{"restock": true}`)
	requireSalvageRefusal(t, c, http.MethodPost, "/v1/skus/tent/adjustments", "restock", `{"delta": 1}`)
	requireSalvageRefusal(t, c, http.MethodPatch, "/v1/skus/tent", "", `{"price": 1}`, "If-Match", sku.ETag)
	requireSalvageRefusal(t, c, http.MethodPost, "/v1/skus", "", `{"skus": [{"sku": "stove", "price": 1, "stock": 1}]}`)
	requireSalvageRefusal(t, c, http.MethodPost, "/v1/accounts", "", `{"accounts": [{"customer_id": "bob", "balance": 1}]}`)
	for i := range 16 {
		requireSalvageRefusal(t, c, http.MethodPost, fmt.Sprintf("/v1/customers/c%d/deposits", i), "key", `{"amount": 1}`)
	}
}

func TestClusterWithAcceptedLossOpensOnlyForReadsBackupAndSalvage(t *testing.T) {
	t.Parallel()
	// The second release left no evidence of the deposit, so salvage cannot know that the balance lacks it.
	for release, salvagedBalance := range map[string]int64{"release-2": 700, "release-3": 705} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			directory, backupDirectory := openFixtureDirectory(t, filepath.Join(acceptedLossDirectory, release+fixtureSuffix)), t.TempDir()
			t.Run("upgraded", func(t *testing.T) {
				c := clustertest.StartWithoutBootstrap(t, clustertest.Options{Directory: directory})
				requireOnlyReads(t, c)
				c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, c.ListNodes()...))
				c.RequireNoError(c.WaitForListeners(t.Context(), c.ListNodes()...))
				requireOnlyReads(t, c)
				takeBackup(c, backupDirectory)
			})
			runStep(t, "target", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
				requireCommandError(t, c, "checkoutdb salvage --from", "restore", "--from", backupDirectory)
			})
			dumps, _ := dumpFixture(t, directory)
			runSalvage(t, requireUnverifiedTransfers(t, dumps)...).restore(t, func(s shop) {
				s.requireTotals(6, salvagedBalance)
				if _, err := s.Checkout(s.t.Context(), newCardCheckout("reuse", 1, "auth-1")); !errors.Is(err, client.AuthorizationUsed) {
					s.t.Errorf("another checkout with auth-1 got the error %v, expected %s", err, client.AuthorizationUsed)
				}
			})
		})
	}
}

func requireNoSaleOfExcess(t *testing.T, c *clustertest.Cluster) {
	for _, customer := range []string{"carol", "alice"} { // In a fixture, the order group of carol has no order.
		requireSalvageRefusal(t, c, http.MethodPost, "/v1/customers/"+customer+"/checkouts", "excess",
			`{"lines": [{"sku": "tent", "quantity": 8, "unit_price": 100}], "payment": {"authorization": "auth-1", "amount": 800}}`)
	}
	requireSalvageRefusal(t, c, http.MethodPost, "/v1/skus/tent/adjustments", "excess", `{"delta": -8}`)
}

// In each fixture, alice has bought three of ten tents, and the replica set of their inventory group has returned to copies
// from before the second sale. Her orders and charges are on other disks, and no group has a record of the loss.
func TestClusterWithUnrecordedLossOfStockSellsNothingUntilSalvage(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stock-release-1", "stock-release-2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, backupDirectory := openFixtureDirectory(t, filepath.Join(acceptedLossDirectory, name+fixtureSuffix)), t.TempDir()
			t.Run("upgraded", func(t *testing.T) {
				c := clustertest.StartWithoutBootstrap(t, clustertest.Options{Directory: directory})
				requireNoSaleOfExcess(t, c)
				takeBackup(c, backupDirectory)
			})
			runStep(t, "restored without salvage", singleGroups, func(t *testing.T, c *clustertest.Cluster) {
				c.RequireCommand("restore", "--from", backupDirectory)
				requireNoSaleOfExcess(t, c)
			})
			dumps, _ := dumpFixture(t, directory)
			if name == "stock-release-2" {
				dumps = requireUnverifiedTransfers(t, dumps)
			}
			runSalvage(t, dumps...).restore(t, func(s shop) {
				s.requireTotals(7, 700)
				s.buy("salvaged", 7, "")
			})
		})
	}
}

// Checkouts wait until an upgraded cluster has found its orders equal to its charges and its stock.
func TestReleaseFixturesWithoutLossPassVerification(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob(filepath.Join(fixtureDirectory, "*"+fixtureSuffix)) // TestReleaseFixturesReplayTheirKeys requires some.
	for _, path := range paths {
		runStep(t, filepath.Base(path), clustertest.Options{Directory: openFixtureDirectory(t, path)}, func(t *testing.T, c *clustertest.Cluster) {
			store := createShop(t, c, 100, 0)
			for i := range 16 {
				checkout := newCardCheckout("key", 1, "auth-1")
				checkout.CustomerID = fmt.Sprint("c", i)
				_, err := store.Checkout(t.Context(), checkout)
				c.RequireNoError(err)
			}
			c.RequireCommand("status", "--wait", "2m") // The groups may be moving to their preferred leaders.
		})
	}
}
