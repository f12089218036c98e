package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

const givenUpSuffix = ".given-up-"

// restoreGivenUpLog replaces the log of a stopped node's data directory by the latest saved copy.
func restoreGivenUpLog(c *clustertest.Cluster, dataDirectory string) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "wal", "*"))
	c.RequireNoError(err)
	for _, path := range paths { // A segment's name sorts before those of its copies.
		if segmentPath, _, isSaved := strings.Cut(path, givenUpSuffix); isSaved {
			c.RequireNoError(os.Rename(path, segmentPath))
		} else {
			c.RequireNoError(os.Remove(path))
		}
	}
}

// One order node has the last copy of a sale in its log, but lacks its store until recover-quorum has given that log up.
func TestSalvageReadsSavedCopyOfGivenUpLog(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var sources []string
	runStep(t, "source", singleGroups, func(t *testing.T, c *clustertest.Cluster) {
		createShop(t, c, 10, 1000)
		s, members := openShop(t, c), c.RequireNodes("group:order-0")
		holder, lost, lagging := members[0], members[:3], members[3:]
		restartNodes := func(names ...string) { c.RequireNoError(c.Restart(devcluster.RestartOptions{}, names...)) }
		c.RequireNoError(c.Kill(lagging...))
		s.buy("stored", 1, "")
		restartNodes(holder) // That ends a segment, which the next checkpoints release.
		clustertest.WaitUntil(t, holder+" has truncated its log", func() error {
			url := c.ListAPIURLs()[slices.Index(c.ListNodes(), holder)] + "/metrics"
			if err := c.WaitForListeners(t.Context(), holder); err != nil {
				return err
			}
			if _, text := sendAPIRequest(t, http.MethodGet, url, c.Tokens.Admin[0], "", ""); !strings.Contains(text, "\ncheckoutdb_log_segments 1\n") {
				return errors.New("it has several segments")
			}
			return nil
		})
		s.buy("logged", 2, "")
		c.RequireNoError(c.Kill(lost...))
		dataDirectory, savedStore := c.GetDataDirectory(holder), filepath.Join(directory, "state")
		storeDirectory := filepath.Join(dataDirectory, "state")
		c.RequireNoError(errors.Join(os.CopyFS(savedStore, os.DirFS(storeDirectory)), os.RemoveAll(storeDirectory)))
		c.RequireNoError(c.Restart(replacedMachine, lost[1:]...))
		restartNodes(append([]string{holder}, lagging...)...)
		clustertest.WaitUntil(t, "the log is saved", func() error {
			output, err := runRecoverQuorum(c, lost, "--timeout", "3s") // It fails at last, because the payment group knows of the loss.
			if paths, _ := filepath.Glob(filepath.Join(dataDirectory, "wal", "*"+givenUpSuffix+"*")); len(paths) == 0 {
				return fmt.Errorf("recover-quorum returned %w and printed %s", err, output)
			}
			return nil
		})
		c.RequireNoError(c.WaitForListeners(t.Context(), lost[1:]...)) // Until then, their empty disks have nothing that dump can read.
		c.RequireNoError(c.Stop(holder))                               // It first finishes the copy.
		dumps := killAndDump(t, c, filepath.Join(directory, "dumps"))
		restoreGivenUpLog(c, dataDirectory)
		c.RequireNoError(errors.Join(os.RemoveAll(storeDirectory), os.CopyFS(storeDirectory, os.DirFS(savedStore))))
		sources = slices.Concat(dumps[layout.Order], dumps[layout.Payment], []string{filepath.Join(directory, "given-up")})
		requireCommand(t, "dump", "--data", dataDirectory, "--out", sources[len(sources)-1])
	})
	runSalvage(t, sources...).restore(t, func(s shop) { s.requireTotals(7, 700) })
}
