package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/nodefile"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/history"
	"heathmoor.example/checkoutdb/internal/tools/operator"
	"heathmoor.example/checkoutdb/internal/tools/salvage"
)

func listResizeArguments(orderNodeCount, paymentNodeCount int) []string {
	return []string{"resize", "--order-nodes", fmt.Sprint(orderNodeCount), "--payment-nodes", fmt.Sprint(paymentNodeCount)}
}

// startResize runs the command in the background. The result waits for it.
func startResize(c *clustertest.Cluster, orderNodeCount, paymentNodeCount int) (wait func() error) {
	result := make(chan error, 1)
	go func() {
		_, err := c.RunCommand(listResizeArguments(orderNodeCount, paymentNodeCount)...)
		result <- err
	}()
	return sync.OnceValue(func() error { return <-result })
}

// repeatUntilResized calls each of runs in a loop of its own, and fails the test at any error.
func repeatUntilResized(c *clustertest.Cluster, waitForResize func() error, runs ...func() error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = waitForResize()
	}()
	c.RequireNoError(errors.Join(operator.RunInParallel(runs, func(run func() error) error {
		for {
			select {
			case <-done:
				return run()
			default:
				if err := run(); err != nil {
					return err
				}
			}
		}
	}), waitForResize()))
}

func getLiveConfig(c *clustertest.Cluster) *config.Config {
	access, err := operator.LoadAdminAccess(c.GetConfigDirectory())
	c.RequireNoError(err)
	return access.Config
}

func listMemberNames(live *config.Config, group *layout.Group) (names []string) {
	for _, member := range group.Members {
		names = append(names, live.Nodes[member].Name)
	}
	return names
}

func TestResizeSurvivesPowerFailureAndFreesItsNodes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var acknowledged []*history.Call
	isResized := t.Run("resized", func(t *testing.T) {
		c := startCheckedCluster(t, clustertest.Options{SpareOrderNodeCount: 5, SparePaymentNodeCount: 5})
		c.startWorkload()
		acknowledged = c.sendUntilAnswered(c.newProbeCheckouts())
		takeBackup(c.Cluster, directory)
		requireCommandError(t, c.Cluster, "register 5 more", listResizeArguments(15, 5)...)

		waitForResize := startResize(c.Cluster, 10, 10)
		waitForLog(c, "order-1", "restarting with the groups")
		c.RequireNoError(c.Kill(c.ListNodes()...))
		c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, c.ListNodes()...))
		_ = waitForResize() // The outage may have ended it.
		c.RequireReady()
		requireCommandOutput(c, "serves from 10 order and 10 payment nodes", listResizeArguments(10, 10)...)
		c.healAndWait()
		acknowledged = append(acknowledged, c.sendUntilAnswered(c.newProbeCheckouts())...)
		takeBackup(c.Cluster, directory)
		if summary := takeBackup(c.Cluster, directory); summary.CopiedBytes >= summary.TotalBytes {
			t.Errorf("the second backup after the resize has copied %d of %d bytes, expected an incremental one", summary.CopiedBytes, summary.TotalBytes)
		}

		requireCommandOutput(c, "serves from 5 order and 5 payment nodes", listResizeArguments(5, 5)...)
		c.checkHistory()
		freed := []string{"spare-order-1", "spare-order-2", "spare-order-3", "spare-order-4", "spare-order-5"}
		c.RequireNoError(c.Kill(freed...))
		requireCommandError(t, c.Cluster, "has no leader, so consumers cannot finish its events", "status")
		c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, freed[1:]...))
		requireCommandOutput(c, "The groups order-", "recover-quorum", "--lost", freed[0], "--accept-data-loss")
		c.RequireNoError(c.Restart(replacedMachine, freed[0]))
		c.RequireCommand("settings", "retired_group_retention=1s")
		clustertest.WaitUntil(t, "a freed node has no store", func() error {
			return os.Remove(filepath.Join(c.GetDataDirectory(freed[1]), "state"))
		})
		requireCommandOutput(c, "10/10 spares up", "status", "--wait", "2m")
		c.RequireCommand("settings", "dead_node_timeout=10s")
		c.RequireNoError(c.Kill("order-3"))
		waitForReplacement(c, 2) // Every spare is a freed node.
		c.requireCommitted(c.newProbeCheckouts())
		if summary := takeBackup(c.Cluster, directory); summary.DivergentIDs != nil {
			t.Errorf("the points %q diverge from one after the deletion of their groups, expected none", summary.DivergentIDs)
		}
		requireCommandError(t, c.Cluster, "was resized", "restore", "--from", directory)
	})
	if !isResized {
		return
	}
	runStep(t, "restored", clustertest.Options{SparePaymentNodeCount: 5}, func(t *testing.T, cluster *clustertest.Cluster) {
		c := &checkedCluster{Cluster: cluster, t: t}
		c.RequireCommand("restore", "--from", directory)
		c.RequireCommand("status", "--wait", "2m")
		c.RequireCommand(listResizeArguments(5, 10)...)
		c.RequireCommand("audit")
		c.setRecorder(history.NewRecorder(getAdminConfig(cluster)))
		for _, original := range acknowledged {
			if replay := c.sendUntilAnswered([]history.Request{original.Request})[0]; !replay.IsCommitted() || replay.Response.OrderID != original.Response.OrderID {
				t.Fatalf("%v was answered by %v after the restore", original, replay)
			}
		}
	})
}

func TestCommandsAndRepairsWorkDuringAndAfterResize(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := startCheckedCluster(t, clustertest.Options{SpareOrderNodeCount: 5, SparePaymentNodeCount: 8})
	c.startWorkload()
	c.RequireCommand("stop-writes")
	requireCommandError(t, c.Cluster, "writes_stopped", listResizeArguments(10, 10)...)
	c.RequireCommand("resume-writes")
	c.healAndWait()
	runCommand := func(arguments ...string) func() error {
		return func() error {
			_, err := c.RunCommand(arguments...)
			return err
		}
	}
	repeatUntilResized(c.Cluster, startResize(c.Cluster, 10, 10), runCommand("backup", "--out", directory), runCommand("audit"))
	if output := requireCommand(t, "list-backups", "--from", directory); strings.Contains(output, "divergent") {
		t.Errorf("list-backups printed\n%s\nexpected no divergent point", output)
	}

	live := getLiveConfig(c.Cluster)
	added := live.Layout.ListGroups(layout.Payment)[len(live.Layout.ListGroups(layout.Payment))-1]
	c.RequireCommand("settings", "dead_node_timeout=10s")
	c.RequireNoError(c.Kill(live.Nodes[added.Members[0]].Name))
	waitForReplacement(c, added.Members[0])
	c.RequireCommand("settings", "dead_node_timeout=1h")
	c.waitForProgress()

	members := listMemberNames(getLiveConfig(c.Cluster), added)
	c.RequireNoError(c.Kill(members...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, members[:4]...))
	_, err := runRecoverQuorum(c.Cluster, members[4:])
	c.RequireNoError(err)
	c.waitForProgress()
	c.RequireNoError(c.Restart(replacedMachine, members[4]))
	c.RequireCommand("status", "--wait", "2m")
	c.checkHistory()
}

func TestResizeWithDeadTargetsIsCancelledAndRunsAgain(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{SparePaymentNodeCount: 5})
	c.startWorkload()
	requireCommandOutput(c, "No resize is running", "resize", "--cancel")
	waitForResize, spares := startResize(c.Cluster, 5, 10), []string{"spare-payment-1", "spare-payment-2", "spare-payment-3"}
	c.waitForStatus("the resize has started", func(report *operator.Report) bool { return len(report.Topology.Operations) > 0 })
	c.RequireNoError(c.Kill(spares...))
	requireCommandError(t, c.Cluster, "is in progress", listResizeArguments(5, 5)...)
	requireCommandOutput(c, "The resize is cancelled", "resize", "--cancel")
	if err := waitForResize(); err == nil || !strings.Contains(err.Error(), "an operator has run resize --cancel") {
		t.Fatalf("the resize has ended with the error %v, expected its cancellation", err)
	}
	c.waitForProgress()
	c.restartNodes(spares...)
	requireCommandOutput(c, "5/5 spares up", "status", "--wait", "2m")
	requireCommandOutput(c, "serves from 5 order and 10 payment nodes", listResizeArguments(5, 10)...)
	c.waitForProgress()
	c.checkHistory()
}

func TestProxyWithEarlierConfigurationServesThroughResize(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{SpareOrderNodeCount: 5, SparePaymentNodeCount: 5})
	p := startProxy(t, c)
	var runs []func() error
	for _, customer := range p.customers[:4] {
		runs = append(runs, func() error {
			_, err := p.sendRequest(http.MethodPost, p.getCustomerURL(customer)+"/checkouts", proxiedCart, http.StatusCreated)
			return err
		})
	}
	for _, path := range []string{"/v1/events", "/v1/orders", "/v1/charges", "/v1/skus", "/v1/accounts"} {
		runs = append(runs, func() error {
			_, err := p.sendRequest(http.MethodGet, p.proxyURL+path+"?limit=5", "", http.StatusOK)
			return err
		})
	}
	repeatUntilResized(c, startResize(c, 10, 10), runs...)
	if configuration := c.RequireCommand("haproxy", "--bind", "127.0.0.1:1"); strings.Contains(configuration, "leader_of=order-0 ") {
		t.Errorf("the new configuration has the retired group order-0:\n%s", configuration)
	}
}

// dumpLiveMembers is killAndDump for a resized cluster.
func dumpLiveMembers(t *testing.T, c *clustertest.Cluster, directory string) dumpSet {
	dumps, live := dumpSet{}, getLiveConfig(c)
	c.RequireNoError(c.Kill(c.ListNodes()...))
	for _, node := range live.Nodes {
		path, kind := filepath.Join(directory, node.Name), layout.Order
		if node.Role == config.RolePayment {
			kind = layout.Payment
		}
		requireCommand(t, "dump", "--data", c.GetDataDirectory(node.Name), "--out", path, "--config", c.GetConfigDirectory())
		dumps[kind] = append(dumps[kind], path)
	}
	return dumps
}

func TestSalvageCombinesDisksFromBeforeAndAfterResize(t *testing.T) {
	t.Parallel()
	w, directory, options := &lostWrites{}, t.TempDir(), singleGroups
	options.SpareOrderNodeCount, options.SparePaymentNodeCount = 5, 5
	patchLimit := func(s shop, limit int64) {
		_, err := patchTentUntilAnswered(s.t, s.c, s.Client, client.SKUPatch{PurchaseLimit: &limit})
		s.c.RequireNoError(err)
	}
	runStep(t, "source", options, func(t *testing.T, c *clustertest.Cluster) {
		createShop(t, c, 1000, 10_000)
		s := openShop(t, c)
		w.balanceOrder, w.cardOrder, w.backup = s.buy("balance", 4, ""), s.buy("card", 5, "auth-1"), filepath.Join(directory, "backup")
		takeBackup(c, w.backup)
		w.older = dumpLiveMembers(t, c, filepath.Join(directory, "older"))
		restartAll(c)
		patchLimit(s, 400)
		c.RequireCommand(listResizeArguments(10, 10)...)
		patchLimit(s, 500)
		w.receipts = s.sendTransfers(w.balanceOrder, w.cardOrder)
		w.sale, w.cardSale = s.buy("sale", 3, ""), s.buy("card-sale", 2, "auth-2")
		s.requireTotals(1045, 10_250)
		w.latest = dumpLiveMembers(t, c, filepath.Join(directory, "latest"))

		data, otherTopology := c.GetDataDirectory("spare-payment-1"), filepath.Join(c.GetDataDirectory("order-1"), nodefile.TopologyName)
		c.RequireNoError(os.Remove(filepath.Join(data, nodefile.TopologyName)))
		if _, err := clustertest.RunCommand(t, "dump", "--data", data, "--out", t.TempDir()); err == nil || !strings.Contains(err.Error(), "--topology") {
			t.Errorf("dump without the topology file returned the error %v, expected one with --topology", err)
		}
		requireCommand(t, "dump", "--data", data, "--out", t.TempDir(), "--topology", otherTopology)
	})
	latest, older := mixDumps(w.latest, nil), mixDumps(w.older, nil)
	for name, test := range map[string]struct {
		sources        []string
		stock, balance int64
		lostKeys       []string
		listed         map[string]salvage.Kind
	}{
		"latest and earlier": {sources: slices.Concat(older, latest, []string{w.backup}), stock: 1045, balance: 10_250},
		"payment rolled back": {
			sources: mixDumps(w.latest, w.older, layout.Payment), stock: 1045, balance: 10_250,
			listed: map[string]salvage.Kind{"deposit": salvage.TransferApplied, "card-sale": salvage.ChargeRecovered},
		},
		"order and inventory rolled back": {
			sources: mixDumps(w.latest, w.older, layout.Order), stock: 1000, balance: 10_550,
			lostKeys: []string{"sale", "card-sale", "adjustment"}, listed: map[string]salvage.Kind{"withdrawal": salvage.RecordRecovered},
		},
	} {
		t.Run(name, func(t *testing.T) {
			result := runSalvage(t, test.sources...)
			for subject, kind := range test.listed {
				result.requireListed(t, kind, subject)
			}
			if test.listed == nil && len(result.Corrections) > 0 {
				t.Errorf("the report has %+v, expected no correction", result.Corrections)
			}
			result.restore(t, func(s shop) {
				if sku := s.requireTotals(test.stock, test.balance); test.lostKeys == nil && (sku.PurchaseLimit == nil || *sku.PurchaseLimit != 500) {
					s.t.Errorf("the SKU is %+v, expected the last patch", sku)
				}
				w.requireRetries(s, test.lostKeys...)
			})
		})
	}
	withoutSpare := slices.DeleteFunc(latest, func(path string) bool { return filepath.Base(path) == "spare-order-2" })
	if _, err := clustertest.RunCommand(t, append([]string{"salvage", "--out", t.TempDir(), "--from"}, withoutSpare...)...); err == nil || !strings.Contains(err.Error(), "--missing spare-order-2") {
		t.Errorf("salvage without a member that the resize has added returned the error %v, expected one that names it", err)
	}
}

// Otherwise disks that lose only their logs would create the resize's groups again.
func TestResizeRaisesFirstCreatableGroup(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{SparePaymentNodeCount: 5})
	c.RequireCommand(listResizeArguments(5, 10)...)
	live := getLiveConfig(c)
	last := &live.Layout.Groups[len(live.Layout.Groups)-1]
	for _, name := range listMemberNames(live, last) {
		clustertest.WaitUntil(t, name+" has stored that it had "+last.Name, func() error {
			content, err := nodefile.Read(filepath.Join(c.GetDataDirectory(name), "first-creatable-group"))
			if expected := fmt.Sprint(last.ID + 1); err == nil && string(content) != expected {
				return fmt.Errorf("the file has %q, expected %s", content, expected)
			}
			return err
		})
	}
}
