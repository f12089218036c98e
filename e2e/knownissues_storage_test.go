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
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// paymentStore is a cluster with one payment group, whose sstables a test damages. It records no history.
type paymentStore struct {
	*checkedCluster
	store *client.Client
	nodes []string
}

func startPaymentStore(t *testing.T) paymentStore {
	c := clustertest.Start(t, clustertest.Options{GroupCounts: singleGroupCounts})
	return paymentStore{&checkedCluster{Cluster: c, t: t}, createShop(t, c, 10, 1000), c.RequireNodes("database:payment")}
}

func formatCustomer(index int) string { return fmt.Sprintf("customer-%04d", index) }

func (c paymentStore) createAccounts(firstIndex, endIndex, step int) {
	var accounts []client.NewAccount
	for i := firstIndex; i < endIndex; i += step {
		accounts = append(accounts, client.NewAccount{CustomerID: formatCustomer(i), Balance: 1000})
	}
	_, err := c.store.CreateAccounts(c.t.Context(), accounts)
	c.RequireNoError(err)
}

// listSavedTables returns the sstables that were written before both manifests, oldest first.
func (c paymentStore) listSavedTables(nodeName string) []string {
	directory := c.getStoreDirectory(nodeName, "payment-0")
	manifest, err := os.Stat(filepath.Join(directory, "MANIFEST-B"))
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(c.listFiles(directory, ".sst"), func(path string) bool {
		table, err := os.Stat(path)
		return err != nil || table.ModTime().After(manifest.ModTime())
	})
}

func (c paymentStore) checkBalance(customerIndex, expected int) error {
	response, body := sendAPIRequest(c.t, http.MethodGet, c.getURL("order-1")+"/v1/customers/"+formatCustomer(customerIndex)+"/account", c.Tokens.Admin[0], "", "")
	err := checkAnswer(c.t, response, body, http.StatusOK)
	if err == nil && !strings.Contains(body, fmt.Sprintf(`"balance":%d}`, expected)) {
		c.t.Fatalf("got the account %s, expected the balance %d", body, expected)
	}
	return err
}

// During steady deposits, the three replicas with the earliest checkpoints lose the accounts of their second checkpoint, and two those of their first.
// Every other account is intact on two or three of them. The control removes the files of the first three only.
func TestAdjacentLostTablesAreNotRepairedAsExpected(t *testing.T) {
	runWithControl(t, func(t *testing.T, isControl bool) {
		c := startPaymentStore(t)
		var nodesByCheckpoint []string
		// A checkpoint writes one file for the accounts, and then others.
		firstFileCounts, depositCount := map[string]int{}, 0
		depositUntil := func(condition string, isSaved func(name string) bool) {
			for start := time.Now(); slices.Contains(mapConcurrently(c.nodes, isSaved), false); depositCount++ {
				if time.Since(start) > progressTimeout {
					t.Fatalf("a replica has not saved %s", condition)
				}
				_, err := sendKeyedPost(t.Context(), c.getURL("order-1")+"/v1/customers/active/deposits", c.Tokens.Admin[0], fmt.Sprint(depositCount), `{"amount":1}`)
				c.RequireNoError(err)
				for _, name := range c.nodes {
					if count := len(c.listSavedTables(name)); count > 0 && firstFileCounts[name] == 0 {
						nodesByCheckpoint, firstFileCounts[name] = append(nodesByCheckpoint, name), count
					}
				}
			}
		}
		c.createAccounts(0, 200, 2)
		depositUntil("a checkpoint", func(name string) bool { return firstFileCounts[name] > 0 })
		c.createAccounts(1, 200, 2)
		depositUntil("a second checkpoint", func(name string) bool { return len(c.listSavedTables(name)) > firstFileCounts[name] })
		c.RequireNoError(c.Kill(c.nodes...))
		for _, name := range nodesByCheckpoint[:3] {
			c.RequireNoError(os.Remove(c.listSavedTables(name)[firstFileCounts[name]]))
		}
		if !isControl {
			for _, name := range nodesByCheckpoint[3:] {
				c.RequireNoError(os.Remove(c.listSavedTables(name)[0]))
			}
		}
		c.restartNodes(c.nodes...)
		checkAccounts := func() error { return errors.Join(c.checkBalance(50, 1000), c.checkBalance(51, 1000)) }
		if isControl {
			clustertest.WaitUntil(t, "the accounts are readable", checkAccounts)
			return
		}
		// The lost files share log entries only if a deposit falls between the replicas' checkpoints.
		knownissue.ExpectFailure(t, knownissue.DependsOnTiming("each account gets 503 or has its balance"), hasOutage(t, checkAccounts), "the accounts got 503")
	})
}
