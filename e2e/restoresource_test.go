package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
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

func TestRestoreBesideRunningSourceFindsTokenOfLaterRotation(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, singleGroups)
	createShop(t, source, 10, 1000)
	directory := t.TempDir()
	takeBackup(source, directory)
	source.RequireCommand("rotate-token", "storefront")
	source.RequireCommand("rotate-token", "storefront", "--finish")
	source.RequireNoError(source.Reload())
	token, err := os.ReadFile(filepath.Join(source.GetConfigDirectory(), "storefront.token"))
	source.RequireNoError(err)
	clustertest.WaitUntil(t, "a node accepts the new token", func() error {
		if response, body := sendAPIRequest(t, http.MethodGet, source.ListAPIURLs()[0]+"/v1/routing", strings.TrimSpace(string(token)), "", ""); response.StatusCode != http.StatusOK {
			return fmt.Errorf("it answered %.100s", body)
		}
		return nil
	})

	target := source.StartSuccessor(singleGroups)
	path := filepath.Join(target.GetConfigDirectory(), "storefront.token")
	ownToken, err := os.ReadFile(path)
	target.RequireNoError(errors.Join(err, os.WriteFile(path, token, 0o600)))
	requireCommandError(t, target, "--independent", "restore", "--from", directory)
	target.RequireNoError(os.WriteFile(path, ownToken, 0o600))
	target.RequireCommand("restore", "--from", directory)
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
