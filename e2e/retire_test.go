package e2e

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/backup"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// retireCluster retires c without a real successor.
func retireCluster(t *testing.T, c *clustertest.Cluster) {
	c.RequireCommand("stop-writes")
	for _, group := range listGroupNames(c) {
		version := sendMaintenance(t, c, group, schema.Maintenance{Action: schema.GetState}).ModeVersion
		sendMaintenance(t, c, group, schema.Maintenance{Action: schema.Retire, Number: version, Items: []byte("successor")})
	}
}

// startTCPBalancer returns the URL of a listener that connects each new connection to the first node of the current target.
func startTCPBalancer(t *testing.T, target *atomic.Pointer[clustertest.Cluster]) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	target.Load().RequireNoError(err)
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for {
			front, err := listener.Accept()
			if err != nil {
				return
			}
			back, err := net.Dial("tcp", target.Load().GetConfig().Nodes[0].APIAddress)
			if err != nil {
				_ = front.Close()
				continue
			}
			go forward(front, back)
			go forward(back, front)
		}
	}()
	return "http://" + listener.Addr().String()
}

// startMove returns a cluster with a shop, and a new one with the same tokens that has not been bootstrapped.
func startMove(t *testing.T) (old, successor *clustertest.Cluster) {
	old = clustertest.Start(t, clustertest.Options{GroupCounts: restoreTargets["fewer groups"]})
	createShop(t, old, 10, 1000)
	successor = old.StartSuccessor(clustertest.Options{})
	for _, name := range []string{"admin.token", "storefront.token"} {
		content, err := os.ReadFile(filepath.Join(old.GetConfigDirectory(), name))
		old.RequireNoError(errors.Join(err, os.WriteFile(filepath.Join(successor.GetConfigDirectory(), name), content, 0o600)))
	}
	successor.Tokens = old.Tokens
	successor.RequireNoError(successor.Restart(devcluster.RestartOptions{}, successor.ListNodes()...))
	successor.RequireNoError(successor.WaitForListeners(t.Context(), successor.ListNodes()...))
	return old, successor
}

func requireRetired(t *testing.T, c *clustertest.Cluster, orderID string) {
	t.Helper()
	for _, path := range []string{"/v1/orders/" + orderID, "/v1/charges/" + orderID, "/v1/skus/tent", "/v1/customers/alice/account", "/v1/events"} {
		if response, body := sendAPIRequest(t, http.MethodGet, c.ListAPIURLs()[0]+path, c.Tokens.Admin[0], "", ""); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(body, "cluster_retired") {
			t.Errorf("%s returned %d %s, expected 503 cluster_retired", path, response.StatusCode, body)
		}
	}
	requireDepositResult(t, c, "late", "cluster_retired")
	if response, _ := sendAPIRequest(t, http.MethodGet, c.ListAPIURLs()[0]+"/readyz", "", "", ""); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("/readyz returned %d, expected 503", response.StatusCode)
	}
}

func TestOnlyOneClusterOfMoveAnswers(t *testing.T) {
	t.Parallel()
	old, successor := startMove(t)
	var target atomic.Pointer[clustertest.Cluster]
	target.Store(old)
	endpoint, directory := startTCPBalancer(t, &target), t.TempDir()
	var stores []*client.Client
	for _, config := range []client.Config{{}, {DisableRouting: true}, {DisableRouting: true, DisableHTTP2: true}} {
		config.Endpoints, config.Token = []string{endpoint}, old.Tokens.Admin[0]
		stores = append(stores, openGoClient(t, config))
		_, err := stores[len(stores)-1].Checkout(t.Context(), newTentCheckout("before", 1))
		old.RequireNoError(err)
	}
	requireDepositResult(t, successor, "early", `"status":503`) // No client can store an outcome before the restore.
	old.RequireCommand("stop-writes")
	takeBackup(old, directory)
	successor.RequireCommand("restore", "--from", directory, "--retire", old.GetConfigDirectory())
	order, err := openGoClient(t, getAdminConfig(successor)).Checkout(t.Context(), newTentCheckout("after", 1))
	successor.RequireNoError(err)

	target.Store(successor) // The balancer keeps the open connections at the old cluster.
	for i, store := range stores {
		if _, err := store.GetOrder(t.Context(), order.OrderID); err != nil {
			t.Errorf("client %d got the error %v for the new cluster's order", i, err)
		}
	}
	requireRetired(t, old, order.OrderID)
	old.RequireNoError(old.Restart(devcluster.RestartOptions{Reboot: true, Graceful: true}, old.ListNodes()...))
	requireCommandError(t, old, "retired for good", "resume-writes")
	for _, group := range listGroupNames(old) {
		version := sendMaintenance(t, old, group, schema.Maintenance{Action: schema.GetState}).ModeVersion
		for _, action := range []schema.Action{schema.ResumeWrites, schema.StopWrites, schema.ReserveRestore} {
			sendMaintenance(t, old, group, schema.Maintenance{Action: action, Number: version})
		}
	}
	requireRetired(t, old, order.OrderID)
	requireCommandError(t, old, successor.GetConfig().ClusterID, "status")
	if summary := takeBackup(old, t.TempDir()); summary.OutcomeCount != 1 {
		t.Errorf("the retired cluster's backup is %+v, expected 1 outcome", summary)
	}

	other, err := backup.OpenCluster(copyCommandConfig(t, successor, successor.GetConfig().ClusterID, strings.Repeat("a", 32)))
	successor.RequireNoError(err)
	options := backup.RestoreOptions{Path: directory, Predecessor: openFilteredCluster(t, old, passMaintenance)}
	if _, err := other.Restore(t.Context(), options, new(backup.Progress)); err == nil || !strings.Contains(err.Error(), "already been replaced") {
		t.Errorf("a second move returned the error %v, expected one that names the first successor", err)
	}
}

func passMaintenance(string, *schema.Maintenance) (isRequestLost, isResponseLost bool) {
	return false, false
}

func TestRetirementLosesNoWriteAndCanBeResumed(t *testing.T) {
	t.Parallel()
	old, successor := startMove(t)
	directory, groups := t.TempDir(), listGroupNames(old)
	arguments := []string{"restore", "--from", directory, "--retire", old.GetConfigDirectory()}
	restoreWithFilter := func(ctx context.Context, filter maintenanceFilter) error {
		options := backup.RestoreOptions{Path: directory, Predecessor: openFilteredCluster(t, old, filter)}
		cluster, err := backup.OpenCluster(successor.GetConfigDirectory())
		successor.RequireNoError(err)
		_, err = cluster.Restore(ctx, options, new(backup.Progress))
		return err
	}
	takeBackup(old, directory)
	old.RequireCommand("stop-writes")
	requireCommandError(t, successor, "may have taken writes", arguments...)
	takeBackup(old, directory)
	requireCommandError(t, old, "needs its own init", arguments...)
	old.RequireCommand("resume-writes")
	requireDepositResult(t, old, "after the backup", "created_at")
	old.RequireCommand("stop-writes")
	requireCommandError(t, successor, "may have taken writes", arguments...)

	// A resume-writes that follows the check still prevents the retirement of every group.
	takeBackup(old, directory)
	resumeOnce := sync.OnceValue(func() error {
		_, err := old.RunCommand("resume-writes")
		return err
	})
	err := restoreWithFilter(t.Context(), func(group string, action *schema.Maintenance) (bool, bool) {
		if action.Action == schema.Retire && group == groups[0] {
			_ = resumeOnce()
		}
		return false, false
	})
	old.RequireNoError(resumeOnce())
	if err == nil || !strings.Contains(err.Error(), "may have taken writes") {
		t.Fatalf("the restore returned the error %v, expected one that names the writes", err)
	}
	requireCommandError(t, successor, "--retire", "restore", "--from", directory)
	requireCommandError(t, successor, "--retire", "status")
	requireCommandError(t, successor, "--retire", "bootstrap")
	for _, group := range listGroupNames(successor) { // The groups refuse it too.
		state := sendMaintenance(t, successor, group, schema.Maintenance{Action: schema.GetState})
		sendMaintenance(t, successor, group, schema.Maintenance{Action: schema.FinishRestore, BackupID: state.BackupID, Number: state.ImportCount})
	}
	requireModes(t, old, schema.Serving, groups)
	requireModes(t, successor, schema.Restoring, listGroupNames(successor))

	// A point with the same data continues the restore, which is interrupted after the first group has retired.
	old.RequireCommand("stop-writes")
	takeBackup(old, directory)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_ = restoreWithFilter(ctx, func(group string, action *schema.Maintenance) (bool, bool) {
		isLost := action.Action == schema.Retire && group != groups[0]
		if isLost {
			cancel()
		}
		return isLost, false
	})
	requireCommandError(t, old, "retired for good", "resume-writes")
	successor.RequireNoError(successor.Restart(devcluster.RestartOptions{Graceful: true}, successor.ListNodes()...))
	requireCommandError(t, successor, "--retire", "restore", "--from", directory)
	requireModes(t, old, schema.ReadOnly, groups[1:])
	requireModes(t, successor, schema.Restoring, listGroupNames(successor))

	successor.RequireCommand(arguments...)
	requireModes(t, old, schema.Retired, groups)
	account, err := openGoClient(t, getAdminConfig(successor)).GetAccount(t.Context(), "alice")
	successor.RequireNoError(err)
	if account.Balance != 1001 {
		t.Errorf("the new cluster has the balance %d, expected 1001", account.Balance)
	}
	successor.RequireCommand("audit")
}

func TestMoveNeedsRetireFromItsFirstChangeOn(t *testing.T) {
	t.Parallel()
	old, successor := startMove(t)
	directory := t.TempDir()
	old.RequireCommand("stop-writes")
	takeBackup(old, directory)
	requireRetireAfterInterruption := func(target *clustertest.Cluster, before schema.Action) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		options := backup.RestoreOptions{Path: directory, Predecessor: openFilteredCluster(t, old, passMaintenance)}
		_, err := openFilteredCluster(t, target, func(_ string, action *schema.Maintenance) (bool, bool) {
			if action.Action == before {
				cancel()
			}
			return action.Action == before, false
		}).Restore(ctx, options, new(backup.Progress))
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("the restore returned the error %v, expected its interruption", err)
		}
		requireCommandError(t, target, "begun with --retire", "restore", "--from", directory)
	}
	requireRetireAfterInterruption(successor, schema.GetState)
	bootstrapped := old.StartSuccessor(singleGroups)
	bootstrapped.RequireCommand("bootstrap")
	requireRetireAfterInterruption(bootstrapped, schema.SetPredecessor)
}
