package e2e

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

func TestRestoreBesideRunningSourceWithSameTokenNeedsFlag(t *testing.T) {
	t.Parallel()
	source, target := startMove(t)
	directory := t.TempDir()
	takeBackup(source, directory)
	source.RequireNoError(source.Kill(source.ListNodes()[5:]...)) // It serves nothing, but they may return.
	requireCommandError(t, target, "--independent", "restore", "--from", directory)
	target.RequireCommand("restore", "--from", directory, "--independent")
	requireDepositResult(t, target, "key", "created_at")

	target.RequireNoError(target.Kill(target.ListNodes()...))
	source.StartSuccessor(singleGroups).RequireCommand("restore", "--from", directory) // It has its own tokens.
}

// Nothing tells the paused nodes from dead ones, and a restore must not wait for those.
func TestUnreachableSourceReturnsBesideRestoredClusterAsExpected(t *testing.T) {
	t.Parallel()
	source, target := startMove(t)
	directory := t.TempDir()
	takeBackup(source, directory)
	source.RequireNoError(source.Pause(source.ListNodes()...))
	target.RequireCommand("restore", "--from", directory)
	source.RequireNoError(source.Resume(source.ListNodes()...))
	source.RequireReady()
	var orderIDs []string
	for _, c := range []*clustertest.Cluster{source, target} {
		order, err := openGoClient(t, getAdminConfig(c)).Checkout(t.Context(), newTentCheckout("key", 1))
		c.RequireNoError(err)
		orderIDs = append(orderIDs, order.OrderID)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, orderIDs[0] != orderIDs[1], "one key has the orders %v", orderIDs)
}
