package e2e

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/salvage"
)

// From one copy of all disks, each history resizes another database, so both give the same IDs to different groups.
func TestSalvageOfHistoriesWithDifferentResizes(t *testing.T) {
	t.Parallel()
	directory, options := t.TempDir(), singleGroups
	options.SpareOrderNodeCount, options.SparePaymentNodeCount = 5, 5
	histories := []struct {
		name                             string
		orderNodeCount, paymentNodeCount int
		quantity                         int64
		dumps                            []string
	}{{"first", 10, 5, 3, nil}, {"second", 5, 10, 1, nil}}
	runStep(t, "source", options, func(t *testing.T, c *clustertest.Cluster) {
		createShop(t, c, 1000, 10_000)
		c.RequireCommand("stop-writes")
		c.RequireNoError(errors.Join(c.Kill(c.ListNodes()...), c.SaveDisk(c.ListNodes()...)))
		for i, h := range histories {
			c.RequireNoError(c.Restart(restoredCopy, c.ListNodes()...))
			c.RequireCommand("resume-writes")
			c.RequireCommand(listResizeArguments(h.orderNodeCount, h.paymentNodeCount)...)
			s := openShop(t, c)
			s.buy(h.name, h.quantity, "")
			s.requireReceipt(s.Deposit(t.Context(), "alice", h.name+"-deposit", 70))
			s.requireTotals(1000-h.quantity, 10_070-100*h.quantity)
			histories[i].dumps = mixDumps(dumpLiveMembers(t, c, filepath.Join(directory, h.name)), nil)
		}
	})
	sources := slices.Concat(histories[0].dumps, histories[1].dumps)
	requireSalvageError(t, salvage.ErrTwoHistories.Error(), sources...)
	for i, h := range histories {
		t.Run(h.name, func(t *testing.T) {
			arguments := slices.Clone(sources)
			for _, path := range h.dumps {
				arguments = append(arguments, "--prefer", path)
			}
			result := runSalvage(t, arguments...)
			result.requireListed(t, salvage.RecordVoided, histories[1-i].name)
			result.requireListed(t, salvage.RecordRecovered, histories[1-i].name+"-deposit")
			result.restore(t, func(s shop) { s.requireTotals(1000-h.quantity, 10_140-100*h.quantity) })
		})
	}
}
