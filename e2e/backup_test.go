package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/backup"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/history"
)

var restoreTargets = map[string]config.GroupCounts{
	"fewer groups": {OrderGroups: 1, InventoryGroups: 1, PaymentGroups: 1},
	"more groups":  {OrderGroups: 5, InventoryGroups: 3, PaymentGroups: 4},
}

func takeBackup(c *clustertest.Cluster, directory string) (summary backup.Summary) {
	output := c.RequireCommand("backup", "--out", directory, "--json")
	c.RequireNoError(json.Unmarshal([]byte(output[strings.LastIndex(output, "{"):]), &summary)) // Progress lines can precede it.
	return summary
}

func requireCommandError(t *testing.T, c *clustertest.Cluster, expected string, arguments ...string) {
	t.Helper()
	if output, err := c.RunCommand(arguments...); err == nil || !strings.Contains(output+err.Error(), expected) {
		t.Fatalf("%v returned the error %v and the output %q, expected an error with %q", arguments, err, output, expected)
	}
}

// runStep runs one cluster's part of a test, so that the test never needs the capacity for two.
func runStep(t *testing.T, name string, options clustertest.Options, step func(t *testing.T, c *clustertest.Cluster)) {
	if !t.Run(name, func(t *testing.T) { step(t, clustertest.Start(t, options)) }) {
		t.FailNow()
	}
}

func TestBackupsUnderLoadAndFaultsRestoreIntoOtherSizes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var acknowledged []*history.Call
	isTaken := t.Run("source", func(t *testing.T) {
		c := startCheckedCluster(t, clustertest.Options{ZoneRoundTrip: 2 * time.Millisecond})
		c.startWorkload()
		for range 4 {
			acknowledged = append(acknowledged, c.sendUntilAnswered(c.newProbeCheckouts())...)
			groups := c.GetConfig().Layout.Groups
			leader, killed := c.RequireLeader(groups[rand.IntN(len(groups))].Name), make(chan error, 1)
			time.AfterFunc(rand.N(150*time.Millisecond), func() { killed <- c.Kill(leader) })
			takeBackup(c.Cluster, directory)
			c.RequireNoError(<-killed)
			c.restartNodes(leader)
			c.healAndWait()
		}
		c.checkHistory()
	})
	if !isTaken {
		return
	}
	for name, groupCounts := range restoreTargets {
		runStep(t, name, clustertest.Options{GroupCounts: groupCounts}, func(t *testing.T, cluster *clustertest.Cluster) {
			c := &checkedCluster{Cluster: cluster, t: t}
			c.RequireCommand("restore", "--from", directory)
			c.RequireCommand("audit")
			c.setRecorder(history.NewRecorder(getAdminConfig(cluster)))
			for _, original := range acknowledged {
				if replay := c.sendUntilAnswered([]history.Request{original.Request})[0]; !replay.IsCommitted() || replay.Response.OrderID != original.Response.OrderID {
					t.Fatalf("%v was answered by %v after the restore", original, replay)
				}
			}
			c.setRecorder(history.NewRecorder(getAdminConfig(cluster)))
			c.createProbeRows()
			c.startWorkload()
			c.checkHistory()
		})
	}
}

func TestResizeKeepsKeysIDsLimitsAndAuthorizations(t *testing.T) {
	t.Parallel()
	card := newTentCheckout("card", 1)
	card.Payment = client.Payment{Authorization: "auth_81", Amount: 100}
	var orderIDs []string
	var directory, cursor string
	stopAndBackUp := func(c *clustertest.Cluster, store *client.Client) {
		page, err := store.GetEvents(t.Context(), client.ListOptions{})
		c.RequireNoError(err)
		directory, cursor = t.TempDir(), page.NextCursor
		c.RequireCommand("stop-writes")
		takeBackup(c, directory)
	}
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store := createShop(t, c, 10, 1000)
		requireCatalogWrite(t, c, patchTent, `{"purchase_limit":3}`)
		for _, request := range []client.CheckoutRequest{card, newTentCheckout("balance", 2)} {
			order, err := store.Checkout(t.Context(), request)
			c.RequireNoError(err)
			orderIDs = append(orderIDs, order.OrderID)
		}
		stopAndBackUp(c, store)
	})
	// The second restore is of the first one's backup.
	for name, groupCounts := range restoreTargets {
		runStep(t, name, clustertest.Options{GroupCounts: groupCounts}, func(t *testing.T, c *clustertest.Cluster) {
			c.RequireCommand("restore", "--from", directory)
			c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, c.ListNodes()...))
			store, ctx := openGoClient(t, getAdminConfig(c)), t.Context()
			if _, err := store.GetEvents(ctx, client.ListOptions{Cursor: cursor}); !errors.Is(err, client.CursorInvalidated) {
				t.Errorf("the previous cluster's cursor returned the error %v, expected cursor_invalidated", err)
			}
			if _, err := store.Checkout(ctx, newTentCheckout("excess in "+name, 1)); !errors.Is(err, client.PurchaseLimitExceeded) {
				t.Errorf("a fourth unit returned the error %v, expected purchase_limit_exceeded", err)
			}
			refundURL := c.ListAPIURLs()[0] + "/v1/orders/" + orderIDs[len(orderIDs)-1] + "/refunds"
			c.RequireReady()
			if response, body := sendAPIRequest(t, http.MethodPost, refundURL, c.Tokens.Admin[0], "refund in "+name, `{"restock":true}`); response.StatusCode != http.StatusCreated {
				t.Fatalf("the refund of a restored order returned %s", body)
			}
			card.IdempotencyKey = "card in " + name
			if _, err := store.Checkout(ctx, card); !errors.Is(err, client.AuthorizationUsed) {
				t.Errorf("the used authorization returned the error %v, expected authorization_used", err)
			}
			order, err := store.Checkout(ctx, newTentCheckout(name, 2))
			c.RequireNoError(err)
			orderIDs = append(orderIDs, order.OrderID)
			var listedIDs []string
			for listed, err := range store.ListCustomerOrders(ctx, "alice", client.ListOptions{}) {
				c.RequireNoError(err)
				listedIDs = append(listedIDs, listed.OrderID)
			}
			events, err := store.GetEvents(ctx, client.ListOptions{})
			c.RequireNoError(err)
			if expectedEventCount := 2*len(orderIDs) - 2; !slices.Equal(listedIDs, orderIDs) || len(events.Data) != expectedEventCount {
				t.Errorf("got the orders %v and %d events, expected %v and %d", listedIDs, len(events.Data), orderIDs, expectedEventCount)
			}
			c.RequireCommand("audit")
			stopAndBackUp(c, store)
		})
	}
}

// requireDepositResult sends a deposit to a ready node, and requires expected in its response.
func requireDepositResult(t *testing.T, c *clustertest.Cluster, key, expected string) {
	t.Helper()
	if _, body := sendAPIRequest(t, http.MethodPost, c.ListAPIURLs()[0]+"/v1/customers/alice/deposits", c.Tokens.Admin[0], key, `{"amount":1}`); !strings.Contains(body, expected) {
		t.Fatalf("the deposit %q returned %s, expected %q", key, body, expected)
	}
}

func TestStoppedWritesSurviveRestartsAndKeepReplays(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	requireDepositResult(t, c, "before", "created_at")
	c.RequireCommand("stop-writes")
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, c.ListNodes()...))
	c.RequireCommand("audit")
	requireCommandError(t, c, "resume-writes", "status")
	requireDepositResult(t, c, "before", "created_at")
	requireDepositResult(t, c, "after", "writes_stopped")
	_, body := sendAPIRequest(t, http.MethodPost, c.ListAPIURLs()[0]+"/v1/skus", c.Tokens.Admin[0], "", `{"skus":[{"sku":"a","price":1,"stock":1}]}`)
	if !strings.Contains(body, "writes_stopped") {
		t.Errorf("a creation returned %s, expected writes_stopped", body)
	}
	c.RequireCommand("resume-writes")
	requireDepositResult(t, c, "after", "created_at")
}

func flipMiddleBit(c *clustertest.Cluster, path string) {
	content, err := os.ReadFile(path)
	c.RequireNoError(err)
	content[len(content)/2] ^= 1
	c.RequireNoError(os.WriteFile(path, content, 0o600))
}

func TestBackupIsIncrementalAndRestoreRefusesDamage(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var completeFiles []string
	listFiles := func(pattern string) []string {
		paths, _ := filepath.Glob(filepath.Join(directory, pattern))
		return paths
	}
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store := createShop(t, c, 10, 1000)
		_, err := store.Checkout(t.Context(), newTentCheckout("first", 1))
		c.RequireNoError(err)
		takeBackup(c, directory)
		if summary := takeBackup(c, directory); summary.CopiedBytes != 0 || summary.OutcomeCount != 1 {
			t.Errorf("an unchanged cluster gave %+v, expected 1 outcome and no copied byte", summary)
		}
		requireDepositResult(t, c, "second", "created_at")
		if summary := takeBackup(c, directory); summary.CopiedBytes == 0 || summary.CopiedBytes == summary.TotalBytes || summary.OutcomeCount != 2 {
			t.Errorf("one more deposit gave %+v, expected 2 outcomes and a partial copy", summary)
		}
		for _, path := range listFiles("chunks/*") {
			flipMiddleBit(c, path)
		}
		if summary := takeBackup(c, directory); summary.CopiedBytes != summary.TotalBytes || summary.OutcomeCount != 2 {
			t.Errorf("damaged files gave %+v, expected 2 outcomes and a full copy", summary)
		}
		points := listPoints(t, c, directory)
		for _, point := range points { // The repair applies to the records of the earlier points too.
			readSection(c, directory, point.ID, schema.RecordSection)
		}
		runOfflineCommand(t, c, "prune-backups", "--from", directory, points[0].ID, points[1].ID, points[2].ID)
		completeFiles = listFiles("*/*")
	})
	runStep(t, "cluster with a decline", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		sendAPIRequest(t, http.MethodPost, c.ListAPIURLs()[0]+"/v1/customers/bob/checkouts/key/cancel", c.Tokens.Admin[0], "", "")
		requireCommandError(t, c, "has data", "restore", "--from", directory)
		requireDepositResult(t, c, "still served", "created_at")
	})
	runStep(t, "empty cluster", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		for _, path := range completeFiles {
			flipMiddleBit(c, path)
			requireCommandError(t, c, "damaged", "restore", "--from", directory)
			flipMiddleBit(c, path)
			c.RequireNoError(os.Rename(path, path+".moved"))
			requireCommandError(t, c, "complete", "restore", "--from", directory)
			c.RequireNoError(os.Rename(path+".moved", path))
		}
		startRestoreOnly(t, c, directory)
		requireCommandError(t, c, "restore has not finished", "status")
		requireCommandError(t, c, "unfinished restore", "resume-writes")
		requireDepositResult(t, c, "second", "unavailable")
		for _, path := range []string{"/v1/skus/tent", "/v1/customers/alice/account", "/v1/events"} {
			if _, body := sendAPIRequest(t, http.MethodGet, c.ListAPIURLs()[0]+path, c.Tokens.Admin[0], "", ""); !strings.Contains(body, "unavailable") {
				t.Errorf("%s returned %s during a restore, expected unavailable", path, body)
			}
		}
		c.RequireCommand("restore", "--from", directory)
		c.RequireReady()
		c.RequireCommand("audit")
		requireCommandError(t, c, "has already finished", "restore", "--from", directory)
	})
}

// startRestoreOnly leaves the cluster as a restore does that is interrupted before its first batch.
func startRestoreOnly(t *testing.T, c *clustertest.Cluster, directory string) {
	d, err := backupfile.Open(directory)
	c.RequireNoError(err)
	defer d.Close()
	manifest, err := d.SelectPoint("")
	c.RequireNoError(err)
	c.RequireCommand("stop-writes")
	action := schema.Maintenance{Action: schema.StartRestore, BackupID: manifest.ComputeContentID(), Number: manifest.MaxTerm}
	request := schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)}
	for _, group := range c.GetConfig().Layout.Groups {
		sendAPIRequest(t, http.MethodPost, fmt.Sprint(c.ListAPIURLs()[0], "/v1/groups/", group.Name, "/maintenance"), c.Tokens.Admin[0], "", string(request.Append(nil)))
	}
}
