package e2e

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/history"
)

// A fixture is an archive of a killed cluster's data/, its cluster file and its clients' writes. It has no credentials.
// Later fixtures also have a backup, with the writes up to it.
const (
	fixtureDirectory      = "testdata/releases"
	fixtureSuffix         = ".tar.zst"
	historyFileName       = "history.json"
	backupDirectoryName   = "backup"
	backupHistoryFileName = "backup-history.json"
	maxFixtureBytes       = 1 << 20
)

var fixtureName = flag.String("fixture", "", "name of the fixture that TestWriteReleaseFixture writes into "+fixtureDirectory)

func TestReleaseFixturesReplayTheirKeys(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(fixtureDirectory, "*"+fixtureSuffix))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no fixture in %s: %v", fixtureDirectory, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := t.TempDir()
			if err := errors.Join(extractArchive(path, directory), createFixtureConfig(t, directory)); err != nil {
				t.Fatal(err)
			}
			c := &checkedCluster{Cluster: clustertest.Start(t, clustertest.Options{Directory: directory}), t: t}
			encoded, err := os.ReadFile(filepath.Join(directory, historyFileName))
			c.RequireNoError(err)
			var recorded history.History
			c.RequireNoError(json.Unmarshal(encoded, &recorded))
			c.setRecorder(history.ResumeRecorder(getAdminConfig(c.Cluster), recorded))
			report := c.checkHistory()
			if report.Outcomes["checkout"] == 0 || report.Outcomes["refund"] == 0 || report.RefusedCount == 0 || report.UnknownCount == 0 {
				t.Error("the fixture lacks a kind of transaction")
			}
			// A discarded store could be rebuilt from the log, which would hide an incompatible format.
			for _, name := range c.ListNodes() {
				if log := c.ReadLogEnd(name, maxFixtureBytes); strings.Contains(log, "damaged store") || strings.Contains(log, "damaged_store") {
					t.Errorf("node %s rejected a store as damaged:\n%s", name, log)
				}
			}
		})
	}
}

// createFixtureConfig combines the fixture's cluster file with new credentials and free ports.
func createFixtureConfig(t *testing.T, directory string) error {
	stored, err := config.Load(directory)
	if err != nil {
		return err
	}
	topology, err := devcluster.BuildTopology(devcluster.Options{BasePort: 1}) // Only the credentials of this cluster are used.
	if err != nil {
		return err
	}
	stored.Directory = filepath.Join(directory, "config")
	if _, err = config.Create(stored.Directory, topology); err == nil {
		err = os.Remove(stored.GetBootstrapPath()) // It belongs to the new cluster ID, and earlier releases have none.
	}
	basePort := clustertest.ReservePorts(t, len(stored.Nodes)*devcluster.PortsPerNode)
	for i, node := range stored.Nodes {
		if port := basePort + i*devcluster.PortsPerNode; err == nil {
			stored, err = stored.ReplaceNode(node.Name, devcluster.FormatLoopbackAddress(port), devcluster.FormatLoopbackAddress(port+1))
		}
	}
	return err
}

// The second fixture has retired groups, and the backup is from before its resize.
func TestWriteReleaseFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("-fixture NAME writes a fixture")
	}
	t.Run("plain", func(t *testing.T) { writeFixture(t, *fixtureName, false) })
	t.Run("resized", func(t *testing.T) { writeFixture(t, *fixtureName+"-resized", true) })
}

// sendHoldsSalesAndPartialRefunds adds what the random workload may lack. One hold of each probe customer stays active.
func (c *checkedCluster) sendHoldsSalesAndPartialRefunds() {
	c.keyCount++
	sale := client.Sale{Price: 3, StartsAt: time.Now().Add(-time.Hour).Truncate(time.Second), PurchaseLimit: new(int64(2))}
	sale.EndsAt = sale.StartsAt.AddDate(50, 0, 0)
	line := client.Line{SKU: c.AddPrefix(fmt.Sprint("sale-sku-", c.keyCount)), Quantity: 1, UnitPrice: sale.Price}
	c.RequireNoError(c.CreateRows(c.t.Context(), nil, []client.NewSKU{{SKU: line.SKU, Price: 7, Stock: 100, Sale: &sale}}))
	for _, customer := range c.probeCustomers {
		send := func(key string, request history.Request) *history.Response {
			if request.Owner = customer; key != "" {
				request.Key = fmt.Sprint(key, "-", c.keyCount)
			}
			call := c.sendUntilAnswered([]history.Request{request})[0]
			if !call.IsCommitted() && call.Response.Status != "released" {
				c.t.Fatalf("expected a commit: %v", call)
			}
			return &call.Response
		}
		hold := history.Request{Operation: history.Hold, Lines: append([]client.Line{line}, c.probeLines...), Amount: 24 * 60 * 60}
		send("", history.Request{Operation: history.Release, HoldID: send("released", hold).HoldID})
		orderID := send("sale", history.Request{Operation: history.Checkout, HoldID: send("used", hold).HoldID, Lines: hold.Lines}).OrderID
		send("active", hold)
		send("part", history.Request{Operation: history.Refund, OrderID: orderID, IsPartial: true, Amount: 2, Lines: []client.Line{{SKU: line.SKU, Quantity: 1}}, Restock: true})
	}
}

func writeFixture(t *testing.T, name string, isResized bool) {
	var options clustertest.Options
	if isResized {
		options.SpareOrderNodeCount = layout.ReplicaCount
	}
	c := startCheckedCluster(t, options)
	c.startWorkload()
	c.waitForProgress()
	c.workload.Stop()
	c.sendHoldsSalesAndPartialRefunds()
	staging := t.TempDir()
	takeBackup(c.Cluster, filepath.Join(staging, backupDirectoryName))
	c.saveWrites(filepath.Join(staging, backupHistoryFileName))
	if isResized {
		c.RequireCommand("resize", "--order-nodes", "10", "--payment-nodes", "5")
		c.RequireCommand("status", "--wait", "2m")
	}
	c.prepareProbeCheckouts(true)
	c.waitForCheckpoints()
	// The next checkpoints are at least ten seconds away, so what follows is only in the log.
	c.RequireNoError(c.ReleaseDecisions(t.Context()))
	var refunds, declines []history.Request
	for _, call := range c.sendUntilAnswered(c.newProbeCheckouts()) {
		refunds = append(refunds, history.Request{Operation: history.Refund, Owner: call.Request.Owner, Key: "refund", OrderID: call.Response.OrderID, Restock: true})
		declines = append(declines, history.Request{Operation: history.Withdrawal, Owner: call.Request.Owner, Key: "overdraft", Amount: 1e9})
	}
	c.requireCommitted(refunds)
	c.sendUntilAnswered(declines)
	c.sendHoldsSalesAndPartialRefunds()
	c.prepareProbeCheckouts(true)
	c.prepareProbeCheckouts(false)
	c.RequireNoError(c.Kill(c.ListNodes()...))

	c.saveWrites(filepath.Join(staging, historyFileName))
	c.RequireNoError(os.Link(filepath.Join(c.GetConfigDirectory(), config.FileName), filepath.Join(staging, config.FileName)))
	c.RequireNoError(os.Rename(filepath.Join(c.Directory, "data"), filepath.Join(staging, "data")))
	archive, err := createArchive(staging)
	c.RequireNoError(err)
	if len(archive) > maxFixtureBytes {
		t.Fatalf("the fixture has %d bytes, expected at most %d", len(archive), maxFixtureBytes)
	}
	c.RequireNoError(os.MkdirAll(fixtureDirectory, 0o755))
	c.RequireNoError(os.WriteFile(filepath.Join(fixtureDirectory, name+fixtureSuffix), archive, 0o644))
}

func (c *checkedCluster) saveWrites(path string) {
	recorded := c.GetHistory()
	recorded.Calls = slices.DeleteFunc(slices.Clone(recorded.Calls), func(call *history.Call) bool { return !call.Request.Operation.IsWrite() })
	encoded, err := json.Marshal(recorded)
	c.RequireNoError(errors.Join(err, os.WriteFile(path, encoded, 0o644)))
}

func createArchive(directory string) ([]byte, error) {
	var output bytes.Buffer
	// The window spans several nodes, whose data is nearly equal.
	compressor, err := zstd.NewWriter(&output, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(32<<20))
	if err != nil {
		return nil, err
	}
	archive := tar.NewWriter(compressor)
	err = errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), compressor.Close())
	return output.Bytes(), err
}

func extractArchive(path, directory string) error {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		content, err := io.ReadAll(archive)
		if err == nil && header.Typeflag == tar.TypeDir {
			err = root.MkdirAll(strings.TrimSuffix(header.Name, "/"), 0o700)
		} else if err == nil {
			err = root.WriteFile(header.Name, content, 0o600)
		}
		if err != nil {
			return err
		}
	}
}

func (c *checkedCluster) waitForCheckpoints() {
	c.t.Helper()
	config := c.GetConfig()
	clustertest.WaitUntil(c.t, "every replica has written a checkpoint", func() error {
		for _, node := range config.Nodes {
			for _, group := range config.Layout.ListHostedGroups(node.ID) {
				if directory := filepath.Join(c.GetDataDirectory(node.Name), "state", group.Name); len(c.listFiles(directory, ".sst")) == 0 {
					return fmt.Errorf("%s has no table", directory)
				}
			}
		}
		return nil
	})
}
