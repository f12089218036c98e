package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// The payment nodes adopt the abandoned history's groups, and have no service time for them. So the evidence is only on
// their latest disks, which their own return replaces.
func TestRollbackOntoHistoryWithAnotherResizeEndsAsExpected(t *testing.T) {
	t.Parallel()
	options := singleGroups
	options.SpareOrderNodeCount = 5
	c := clustertest.Start(t, options)
	createShop(t, c, 100, 10_000)
	saveDisks := func() {
		c.RequireNoError(c.Kill(c.ListNodes()...))
		c.RequireNoError(c.SaveDisk(c.ListNodes()...))
	}
	saved, common, abandoned := filepath.Join(c.Directory, "saved"), filepath.Join(c.Directory, "common"), filepath.Join(c.Directory, "abandoned")
	saveDisks()
	c.RequireNoError(errors.Join(os.Rename(saved, common), c.Restart(devcluster.RestartOptions{}, c.ListNodes()...)))
	c.RequireReady()
	c.RequireCommand(listResizeArguments(10, 5)...)
	s := openShop(t, c)
	s.buy("abandoned", 1, "")
	s.requireTotals(99, 9900)
	saveDisks()
	c.RequireNoError(errors.Join(os.Rename(saved, abandoned), os.Rename(common, saved)))
	c.RequireNoError(c.Restart(restoredCopy, c.ListNodes()...))
	c.RequireReady()
	s = openShop(t, c)
	acknowledged := s.buy("key", 1, "")
	s.requireTotals(99, 9900)

	c.RequireNoError(errors.Join(os.RemoveAll(saved), os.Rename(abandoned, saved)))
	c.RequireNoError(c.Restart(restoredCopy, c.RequireNodes("database:order")...))
	waitForStatusFailure(t, c, "rolled_back")
	c.RequireNoError(c.Restart(restoredCopy, c.RequireNodes("database:payment")...))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	config := getAdminConfig(c)
	config.RetryTimeout = time.Hour
	repeated, err := openGoClient(t, config).Checkout(ctx, newTentCheckout("key", 1))
	if err != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, err == nil && repeated.OrderID != acknowledged.OrderID, "the key of the order %s has committed again", acknowledged.OrderID)
}
