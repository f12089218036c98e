package e2e

import (
	"fmt"
	"sync"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

// writeAccountBackup writes a backup whose accounts fill about one batch per 7,500.
func writeAccountBackup(c *clustertest.Cluster, path string, accountCount int) {
	directory, err := backupfile.Create(path)
	c.RequireNoError(err)
	defer directory.Close()
	part := &backupfile.Part{PartKey: backupfile.PartKey{Kind: layout.Payment, EndSlot: layout.SlotCount, Section: schema.RowSection}}
	writer := directory.NewPartWriter(part)
	for i := range accountCount {
		c.RequireNoError(writer.Add((&schema.Row{Name: fmt.Appendf(nil, "%0128d", i), Quantity: 1, Supplied: 1}).Append(nil)))
	}
	c.RequireNoError(writer.Flush())
	c.RequireNoError(directory.AddPoint(&backupfile.Manifest{ClusterID: "source", Parts: []*backupfile.Part{part}}))
}

func TestRestoreRepeatsBatchesOfWindowThatFaultsHaveLost(t *testing.T) {
	t.Parallel()
	const accountCount = 150_000
	c, directory := clustertest.Start(t, singleGroups), t.TempDir()
	writeAccountBackup(c, directory, accountCount)
	var isSent sync.Map
	c.RequireNoError(restoreThroughProxy(t.Context(), t, c, directory, func(_ string, action *schema.Maintenance) (isRequestLost, isResponseLost bool) {
		if action.Action != schema.ImportItems {
			return false, false
		}
		_, isRepeat := isSent.LoadOrStore(action.Number, true)
		if action.Number == 12 && !isRepeat { // The leader loses the later batches that it holds.
			if err := c.Kill(c.RequireLeader("payment-0")); err != nil {
				t.Error(err)
			}
		}
		return !isRepeat && action.Number == 3, !isRepeat && action.Number == 6
	}))
	if _, hasReachedKill := isSent.Load(uint64(12)); !hasReachedKill {
		t.Error("the backup has fewer than 13 batches")
	}
	if summary := takeBackup(c, t.TempDir()); summary.AccountCount != accountCount {
		t.Errorf("the restored cluster has %d accounts, expected %d", summary.AccountCount, accountCount)
	}
}
