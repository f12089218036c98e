package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestDatabaseWithoutItsVolumesWaitsForThem(t *testing.T) {
	c := startLoadedCluster(t)
	nodes := []string{"payment-1", "payment-2", "payment-3", "payment-4", "payment-5"}
	c.RequireNoError(c.Kill(nodes...))
	for _, name := range nodes {
		c.RequireNoError(os.Rename(c.GetDataDirectory(name), c.GetDataDirectory(name)+".unmounted"))
	}
	c.restartNodes(nodes...)
	c.waitForStatusText("no member has data", nodes...)
	c.RequireNoError(c.Kill(nodes...))
	for _, name := range nodes {
		c.RequireNoError(os.RemoveAll(c.GetDataDirectory(name)))
		c.RequireNoError(os.Rename(c.GetDataDirectory(name)+".unmounted", c.GetDataDirectory(name)))
	}
	c.restartNodes(nodes...)
	c.healAndWait()
	c.checkHistory()
}

func TestDamageToAllRunningLogsIsReportedAndRepaired(t *testing.T) {
	c := startLoadedCluster(t)
	for _, name := range c.ListNodes() {
		for _, path := range c.listFiles(c.GetDataDirectory(name), ".wal") {
			if strings.HasPrefix(name, "order") {
				c.RequireNoError(os.Remove(path))
				continue
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			c.RequireNoError(err)
			_, err = file.WriteAt([]byte("corruption"), 4096)
			c.RequireNoError(err)
			c.RequireNoError(file.Close())
		}
	}
	c.waitForStatusText(`"damaged_log"`, c.ListNodes()...)
	c.waitForProgress()
	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.restartNodes(c.ListNodes()...)
	c.healAndWait()
	c.checkHistory()
}

func (c *checkedCluster) waitForStatusText(expected string, nodeNames ...string) {
	c.t.Helper()
	for _, name := range nodeNames {
		clustertest.WaitUntil(c.t, "the status of "+name+" has "+expected, func() error {
			request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.getURL(name)+"/v1/status", nil)
			c.RequireNoError(err)
			request.Header.Set("Authorization", "Bearer "+c.Tokens.Admin[0])
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer func() { _ = response.Body.Close() }()
			if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), expected) {
				return fmt.Errorf("the status is %s", body)
			}
			return nil
		})
	}
}
