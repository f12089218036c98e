package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/backup"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// runOfflineCommand requires the success of a command that has no --config.
func runOfflineCommand(t *testing.T, c *clustertest.Cluster, arguments ...string) string {
	t.Helper()
	output, err := clustertest.RunCommand(t, arguments...)
	c.RequireNoError(err)
	return output
}

func listPoints(t *testing.T, c *clustertest.Cluster, directory string) (points backup.Listing) {
	t.Helper()
	c.RequireNoError(json.Unmarshal([]byte(runOfflineCommand(t, c, "list-backups", "--from", directory, "--json")), &points))
	return points
}

func requirePointStates(t *testing.T, c *clustertest.Cluster, directory string, expected ...string) {
	t.Helper()
	points := listPoints(t, c, directory)
	if !slices.EqualFunc(points, expected, func(point backup.ListedPoint, state string) bool { return point.State == state }) {
		t.Fatalf("the points are\n%sexpected the states %v", points.FormatText(), expected)
	}
}

// readSection returns the items of a point's parts with section.
func readSection(c *clustertest.Cluster, path, pointID string, section schema.Section) (items [][]byte) {
	directory, err := backupfile.Open(path)
	c.RequireNoError(err)
	defer directory.Close()
	manifest, err := directory.SelectPoint(pointID)
	c.RequireNoError(err)
	for _, part := range manifest.Parts {
		if part.Section == section {
			c.RequireNoError(directory.VisitItems(part, func(item []byte) error {
				items = append(items, bytes.Clone(item))
				return nil
			}))
		}
	}
	return items
}

func TestBackupKeepsWritesThatTheClusterHasLost(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var beforeLoss, afterLoss backup.Summary
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store := createShop(t, c, 10, 1000)
		requireDepositResult(t, c, "kept", "created_at")
		takeBackup(c, directory)
		c.RequireNoError(errors.Join(c.Kill(c.ListNodes()...), c.SaveDisk(c.ListNodes()...), c.Restart(devcluster.RestartOptions{}, c.ListNodes()...)))
		requireCatalogWrite(t, c, patchTent, `{"price":99}`) // No count of items shows the loss of a patch.
		beforeLoss = takeBackup(c, directory)
		requirePointStates(t, c, directory, "included", "latest")
		c.RequireNoError(errors.Join(c.Kill(c.ListNodes()...), c.Restart(restoredCopy, c.ListNodes()...)))
		for _, key := range []string{"first", "second"} { // No later run may erase the evidence.
			_, err := store.Checkout(t.Context(), newTentCheckout(key, 1))
			c.RequireNoError(err)
			if afterLoss = takeBackup(c, directory); !slices.Equal(afterLoss.DivergentIDs, []string{beforeLoss.ID}) {
				t.Errorf("a backup after the rollback has the divergent points %v, expected %s", afterLoss.DivergentIDs, beforeLoss.ID)
			}
		}
		requirePointStates(t, c, directory, "included", "divergent", "included", "divergent")
	})
	requireRestoredTent := func(t *testing.T, c *clustertest.Cluster, price, stock int64) {
		sku, err := openGoClient(t, getAdminConfig(c)).GetSKU(t.Context(), "tent")
		c.RequireNoError(err)
		if sku.Price != price || sku.Stock != stock {
			t.Errorf("the restored SKU is %+v, expected the price %d and the stock %d", sku, price, stock)
		}
		c.RequireCommand("audit")
	}
	runStep(t, "point before the loss", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		requireCommandError(t, c, beforeLoss.ID+", "+afterLoss.ID+" may have writes", "restore", "--from", directory)
		c.RequireCommand("restore", "--from", directory, "--point", beforeLoss.ID)
		requireRestoredTent(t, c, 99, 10)
	})
	runStep(t, "default after a prune", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		points := listPoints(t, c, directory)
		runOfflineCommand(t, c, "prune-backups", "--from", directory, points[0].ID, beforeLoss.ID)
		c.RequireCommand("restore", "--from", directory)
		requireRestoredTent(t, c, 100, 8)
	})
}

// A restore inserts attempts before the boundary of the empty cluster's point.
func TestBackupAfterRestoreCopiesRestoredItems(t *testing.T) {
	t.Parallel()
	source, directory := t.TempDir(), t.TempDir()
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store := createShop(t, c, 10, 1000)
		order, err := store.Checkout(t.Context(), newTentCheckout("first", 1))
		c.RequireNoError(err)
		_, err = store.RefundOrder(t.Context(), order.OrderID, "refund", true)
		c.RequireNoError(err)
		takeBackup(c, source)
	})
	runStep(t, "target", clustertest.Options{GroupCounts: restoreTargets["more groups"]}, func(t *testing.T, c *clustertest.Cluster) {
		c.RequireNoError(c.Restart(devcluster.RestartOptions{}, c.ListNodes()...)) // Its terms then exceed those of the source.
		takeBackup(c, directory)
		c.RequireCommand("restore", "--from", source)
		takeBackup(c, directory)
		for section := schema.RecordSection; section <= schema.TransferSection; section++ {
			actual, expected := readSection(c, directory, "", section), readSection(c, source, "", section)
			slices.SortFunc(actual, bytes.Compare)
			slices.SortFunc(expected, bytes.Compare)
			if len(expected) == 0 || !slices.EqualFunc(actual, expected, bytes.Equal) {
				t.Errorf("section %d has the items %x, expected %x and at least one", section, actual, expected)
			}
		}
	})
}

func TestBackupThatOverlapsRollbackAddsNoPoint(t *testing.T) {
	t.Parallel()
	c, directory := clustertest.Start(t, clustertest.Options{GroupCounts: restoreTargets["fewer groups"]}), t.TempDir()
	createShop(t, c, 10, 1000)
	c.RequireNoError(errors.Join(c.Kill(c.ListNodes()...), c.SaveDisk(c.ListNodes()...), c.Restart(devcluster.RestartOptions{}, c.ListNodes()...)))
	requireCatalogWrite(t, c, patchTent, `{"price":99}`)
	rollBackOnce := sync.OnceValue(func() error { return errors.Join(c.Kill(c.ListNodes()...), c.Restart(restoredCopy, c.ListNodes()...)) })
	cluster := openFilteredCluster(t, c, func(_ string, action *schema.Maintenance) (bool, bool) {
		isFinalCheck := action.Action == schema.GetState && len(action.Items) > 0
		return isFinalCheck && rollBackOnce() != nil, false
	})
	_, err := cluster.Backup(t.Context(), directory, new(backup.Progress))
	c.RequireNoError(rollBackOnce())
	if err == nil || !strings.Contains(err.Error(), "rolled back during the backup") {
		t.Errorf("the backup returned the error %v, expected one that names the rollback", err)
	}
	requirePointStates(t, c, directory)
}

func TestBackupThatRepeatsItsBarrierHasChecksumsOfItsItems(t *testing.T) {
	t.Parallel()
	c, path := clustertest.Start(t, clustertest.Options{GroupCounts: restoreTargets["fewer groups"]}), t.TempDir()
	store := createShop(t, c, 10, 1000)
	order, err := store.Checkout(t.Context(), newTentCheckout("refunded", 2))
	c.RequireNoError(err)
	refundOrder(t, store, order.OrderID)
	var refundReadCount atomic.Int64
	var firstEpoch atomic.Uint64
	cluster := openFilteredCluster(t, c, func(_ string, action *schema.Maintenance) (bool, bool) {
		if action.Section == schema.RefundSection {
			refundReadCount.Add(1)
		} else if action.Section == schema.RowSection && (firstEpoch.CompareAndSwap(0, action.Number) || firstEpoch.Load() == action.Number) {
			// The barrier is lost once the refund has been copied.
			chunkPaths, _ := filepath.Glob(filepath.Join(path, "chunks", "*.zst"))
			action.Number--
			return len(chunkPaths) == 0, false
		}
		return false, false
	})
	_, err = cluster.Backup(t.Context(), path, new(backup.Progress))
	c.RequireNoError(err)
	directory, err := backupfile.Open(path)
	c.RequireNoError(err)
	defer directory.Close()
	manifest, err := directory.SelectPoint("")
	c.RequireNoError(err)
	sums := map[layout.Kind]uint64{}
	for _, part := range manifest.Parts {
		sums[part.Kind] += part.PaymentChecksum
	}
	if refundReadCount.Load() < 2 || sums[layout.Order] != sums[layout.Payment] {
		t.Errorf("%d reads of refunds gave the payment checksums %v, expected a repeated read and equal sums", refundReadCount.Load(), sums)
	}
}
