package e2e

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/backup"
)

// copyCommandConfig returns a directory with the files that commands need, after the replacements.
func copyCommandConfig(t *testing.T, c *clustertest.Cluster, replacements ...string) string {
	directory := t.TempDir()
	for _, name := range []string{config.FileName, "ca.pem", "admin.token", "storefront.token"} {
		content, err := os.ReadFile(filepath.Join(c.GetConfigDirectory(), name))
		c.RequireNoError(err)
		c.RequireNoError(os.WriteFile(filepath.Join(directory, name), []byte(strings.NewReplacer(replacements...).Replace(string(content))), 0o600))
	}
	return directory
}

// maintenanceFilter may change action, or set the returned flags, which both give the command 503.
type maintenanceFilter func(group string, action *schema.Maintenance) (isRequestLost, isResponseLost bool)

func openFilteredCluster(t *testing.T, c *clustertest.Cluster, filter maintenanceFilter) *backup.Cluster {
	var replacements []string
	for _, node := range c.GetConfig().Nodes {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.APIAddress})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasSuffix(r.URL.Path, "/maintenance") {
				proxy.ServeHTTP(w, r)
				return
			}
			var request schema.Request
			if body, err := io.ReadAll(r.Body); err != nil || request.Decode(body) != nil {
				return
			}
			action, _ := schema.DecodeMaintenance(request.Argument)
			isRequestLost, isResponseLost := filter(strings.Split(r.URL.Path, "/")[3], &action)
			if isRequestLost || isResponseLost {
				w.WriteHeader(http.StatusServiceUnavailable)
				w = httptest.NewRecorder()
			}
			if !isRequestLost {
				request.Argument = action.Append(nil)
				body := request.Append(nil)
				r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
				proxy.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		replacements = append(replacements, node.APIAddress, server.Listener.Addr().String())
	}
	directory := copyCommandConfig(t, c, replacements...)
	if record, err := os.ReadFile(c.GetConfig().GetBootstrapPath()); err == nil {
		c.RequireNoError(os.WriteFile(filepath.Join(directory, filepath.Base(c.GetConfig().GetBootstrapPath())), record, 0o600))
	}
	if record, err := c.GetConfig().LoadBootstrapRecord(); err == nil && c.GetConfig().HasPermit(record) {
		copied := &config.Config{Directory: directory, ClusterID: record.ClusterID} // It stands for the directory that init wrote.
		c.RequireNoError(copied.AuthorizeBootstrap())
	}
	cluster, err := backup.OpenCluster(directory)
	c.RequireNoError(err)
	return cluster
}

func restoreThroughProxy(ctx context.Context, t *testing.T, c *clustertest.Cluster, directory string, filter maintenanceFilter) error {
	_, err := openFilteredCluster(t, c, filter).Restore(ctx, backup.RestoreOptions{Path: directory}, new(backup.Progress))
	return err
}

func TestInterruptedRestores(t *testing.T) {
	t.Parallel()
	directory, repeated, other := t.TempDir(), t.TempDir(), t.TempDir()
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		_, err := createShop(t, c, 10, 1000).Checkout(t.Context(), newTentCheckout("first", 1))
		c.RequireNoError(err)
		takeBackup(c, directory)
		c.RequireNoError(os.CopyFS(repeated, os.DirFS(directory)))
		takeBackup(c, repeated)
		requireDepositResult(t, c, "other", "created_at")
		c.RequireNoError(os.CopyFS(other, os.DirFS(directory)))
		takeBackup(c, other)
	})
	run := func(name string, test func(t *testing.T, c *clustertest.Cluster)) {
		t.Run(name, func(t *testing.T) { test(t, clustertest.Start(t, clustertest.Options{})) })
	}
	interruptRestore := func(t *testing.T, c *clustertest.Cluster, before schema.Action) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_ = restoreThroughProxy(ctx, t, c, directory, func(_ string, action *schema.Maintenance) (bool, bool) {
			if action.Action == before {
				cancel()
			}
			return action.Action == before, false
		})
	}
	run("cannot be resumed before its start", func(t *testing.T, c *clustertest.Cluster) {
		interruptRestore(t, c, schema.StartRestore)
		requireCommandError(t, c, "unfinished restore", "resume-writes")
		requireCommandError(t, c, "restore has not finished", "status")
		requireDepositResult(t, c, "early", "unavailable")
		c.RequireCommand("restore", "--from", directory)
	})
	run("names the point that continues it", func(t *testing.T, c *clustertest.Cluster) {
		interruptRestore(t, c, schema.FinishRestore)
		pointID := listPoints(t, c, directory)[0].ID
		requireCommandError(t, c, "--point "+pointID, "restore", "--from", other)
		c.RequireCommand("restore", "--from", other, "--point", pointID)
	})
	run("continues after a backup of unchanged data", func(t *testing.T, c *clustertest.Cluster) {
		interruptRestore(t, c, schema.ImportItems)
		c.RequireCommand("restore", "--from", repeated)
		c.RequireCommand("audit")
	})
	run("ignores the delayed start of an abandoned restore", func(t *testing.T, c *clustertest.Cluster) {
		deliver := abandonCommand(t, c, schema.StartRestore, listGroupNames(c), func(cluster *backup.Cluster, ctx context.Context) error {
			_, err := cluster.Restore(ctx, backup.RestoreOptions{Path: other}, new(backup.Progress))
			return err
		})
		deliverOnce := sync.OnceFunc(deliver)
		c.RequireNoError(restoreThroughProxy(t.Context(), t, c, directory, func(_ string, action *schema.Maintenance) (bool, bool) {
			if action.Action == schema.StartRestore {
				deliverOnce()
			}
			return false, false
		}))
	})
	run("fails a backup that overlaps it", func(t *testing.T, c *clustertest.Cluster) {
		var restoreErr error
		restoreOnce := sync.OnceFunc(func() { _, restoreErr = c.RunCommand("restore", "--from", directory) })
		cluster := openFilteredCluster(t, c, func(_ string, action *schema.Maintenance) (bool, bool) {
			if action.Section == schema.RecordSection {
				restoreOnce()
			}
			return false, false
		})
		_, err := cluster.Backup(t.Context(), t.TempDir(), new(backup.Progress))
		c.RequireNoError(restoreErr)
		if err == nil || !strings.Contains(err.Error(), "a restore has started") {
			t.Errorf("the backup returned the error %v, expected one that names the restore", err)
		}
	})
	run("does not resend an applied batch", func(t *testing.T, c *clustertest.Cluster) {
		var copyCount atomic.Int64
		c.RequireNoError(restoreThroughProxy(t.Context(), t, c, directory, func(_ string, action *schema.Maintenance) (bool, bool) {
			return false, action.Section == schema.RecordSection && copyCount.Add(1) == 1
		}))
		if copyCount.Load() != 1 {
			t.Errorf("the batch of records was sent %d times, expected 1", copyCount.Load())
		}
	})
	run("fails if a group does not finish", func(t *testing.T, c *clustertest.Cluster) {
		err := restoreThroughProxy(t.Context(), t, c, directory, func(group string, action *schema.Maintenance) (bool, bool) {
			if action.Action == schema.FinishRestore && group == "payment-0" {
				action.Number++ // The group behaves as if it had lost a batch.
			}
			return false, false
		})
		if err == nil {
			t.Error("the restore succeeded, expected an error")
		}
	})
}

func TestBackupWorksAfterRequestWithHighestEpoch(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	sendMaintenance(t, c, "order-0", schema.Maintenance{Action: schema.StartBackup, Number: math.MaxUint64})
	requireDepositResult(t, c, "key", "created_at")
	if summary := takeBackup(c, t.TempDir()); summary.OutcomeCount != 1 || summary.AccountCount != 1 {
		t.Errorf("the backup is %+v, expected 1 outcome and 1 account", summary)
	}
}
