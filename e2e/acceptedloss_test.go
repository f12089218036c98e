package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/audit"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

const lostOrderCount = 120

func TestAuditListsEveryCommitOfAcceptedLoss(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		acceptLossOfPayments(t, c)
		requireListedLoss(t, c)
		takeBackup(c, directory)
	})
	runStep(t, "target", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		requireCommandError(t, c, "checkoutdb salvage --from", "restore", "--from", directory)
	})
}

func acceptLossOfPayments(t *testing.T, c *clustertest.Cluster) {
	store, nodes := createShop(t, c, 1000, 1_000_000), c.RequireNodes("database:payment")
	changeBalance := func(collection, key string) {
		clustertest.WaitUntil(t, "the write has committed", func() error {
			response, body := sendAPIRequest(t, http.MethodPost, c.ListAPIURLs()[0]+"/v1/customers/alice/"+collection, c.Tokens.Admin[0], key, `{"amount": 5}`)
			if response.StatusCode != http.StatusCreated {
				return fmt.Errorf("the write with the key %s returned %d %s", key, response.StatusCode, body)
			}
			return nil
		})
	}
	changeBalance("deposits", "kept")
	c.RequireNoError(c.Kill(nodes...))
	c.RequireNoError(c.SaveDisk(nodes...))
	c.RequireNoError(c.Restart(restoredCopy, nodes...))
	changeBalance("deposits", "lost-deposit")
	changeBalance("withdrawals", "lost-withdrawal")
	for i := range lostOrderCount {
		_, err := store.Checkout(t.Context(), newTentCheckout(fmt.Sprint("lost", i), 1))
		c.RequireNoError(err)
	}
	trustSavedPaymentDisks(t, c)
	changeBalance("deposits", "later")
	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, c.ListNodes()...))
}

func requireListedLoss(t *testing.T, c *clustertest.Cluster) {
	output, _ := c.RunCommand("audit", "--json") // It fails because of the mismatches.
	var report audit.Report
	c.RequireNoError(json.NewDecoder(strings.NewReader(output)).Decode(&report))
	counts := map[string]int{}
	for _, mismatch := range report.Mismatches {
		counts[mismatch.Kind]++
		if mismatch.Kind == audit.LostWrite && !strings.Contains(mismatch.Detail, `"lost-`) {
			t.Errorf("the audit lists a write that was not lost: %s", mismatch.Detail)
		}
	}
	if expected := map[string]int{audit.AcceptedLoss: 1, audit.LostWrite: 2, audit.MissingCharge: lostOrderCount}; !maps.Equal(counts, expected) || report.IsTruncated {
		t.Errorf("the audit lists %v with IsTruncated %t, expected %v", counts, report.IsTruncated, expected)
	}
}

func trustSavedPaymentDisks(t *testing.T, c *clustertest.Cluster) {
	nodes := c.RequireNodes("database:payment")
	c.RequireNoError(c.Kill(nodes...))
	c.RequireNoError(c.Restart(restoredCopy, nodes...))
	waitForRollbackReport(t, c, "payment")
	clustertest.WaitUntil(t, "trust-disk has taken effect", func() error {
		reporter := findRollbackReporter(t, c, "payment")
		if reporter == nil {
			_, err := c.RunCommand("status")
			return err
		}
		_, err := c.RunCommand("trust-disk", "--name", reporter.Node, "--group", reporter.Group, "--accept-data-loss")
		return errors.Join(err, fmt.Errorf("group %s has reported %s", reporter.Group, commit.RolledBack))
	})
}

// swapPaymentDisks exchanges the payment nodes' disks with their saved ones. It accepts each loss until audit lists exactly expectedKeys.
func swapPaymentDisks(t *testing.T, c *clustertest.Cluster, expectedKeys ...string) {
	t.Helper()
	nodes, spare := c.RequireNodes("database:payment"), filepath.Join(c.Directory, "spare")
	c.RequireNoError(c.Kill(nodes...))
	for _, node := range nodes {
		data, saved := c.GetDataDirectory(node), filepath.Join(c.Directory, "saved", node)
		c.RequireNoError(errors.Join(os.Rename(data, spare), os.Rename(saved, data), os.Rename(spare, saved)))
	}
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, nodes...))
	clustertest.WaitUntil(t, "the audit lists the lost deposits", func() error {
		if reporter := findRollbackReporter(t, c, "payment"); reporter != nil {
			_, err := c.RunCommand("trust-disk", "--name", reporter.Node, "--group", reporter.Group, "--accept-data-loss")
			return errors.Join(err, fmt.Errorf("group %s has reported %s", reporter.Group, commit.RolledBack))
		}
		if _, err := c.RunCommand("status"); err != nil {
			return err
		}
		output, _ := c.RunCommand("audit")
		keys := regexp.MustCompile(`deposit-\w+`).FindAllString(output, -1)
		if !strings.Contains(output, audit.AcceptedLoss) || !slices.Equal(keys, expectedKeys) {
			return fmt.Errorf("the audit lists %q, expected %q: %s", keys, expectedKeys, output)
		}
		return nil
	})
}

func TestAuditOmitsWritesThatReturnedWithTheirDisks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, nodes := createShop(t, c, 10, 1000), c.RequireNodes("database:payment")
	deposit := func(key string) {
		_, err := store.Deposit(t.Context(), "alice", key, 5)
		c.RequireNoError(err)
		_, err = store.GetAccount(t.Context(), "alice") // It waits until the payment group has the deposit.
		c.RequireNoError(err)
	}
	deposit("kept")
	c.RequireNoError(errors.Join(c.Kill(nodes...), c.SaveDisk(nodes...), c.Restart(devcluster.RestartOptions{}, nodes...)))
	deposit("deposit-a")
	swapPaymentDisks(t, c, "deposit-a")
	swapPaymentDisks(t, c) // The tallies are equal.
	swapPaymentDisks(t, c, "deposit-a")
	deposit("deposit-b")
	swapPaymentDisks(t, c, "deposit-b")
	swapPaymentDisks(t, c, "deposit-a")
}

func TestBackupKeepsDepositThatThePaymentGroupHasLost(t *testing.T) {
	t.Parallel()
	c, directory := clustertest.Start(t, clustertest.Options{}), t.TempDir()
	store, nodes := createShop(t, c, 10, 1000), c.RequireNodes("database:payment")
	_, err := store.GetAccount(t.Context(), "alice") // It waits until the payment group has the account.
	c.RequireNoError(errors.Join(err, c.Kill(nodes...), c.SaveDisk(nodes...), c.Restart(devcluster.RestartOptions{}, nodes...)))
	c.RequireReady()
	_, err = store.Deposit(t.Context(), "alice", "lost", 5)
	c.RequireNoError(err)
	takeBackup(c, directory)
	trustSavedPaymentDisks(t, c)
	takeBackup(c, directory)
	requirePointStates(t, c, directory, "divergent", "divergent")
}

func TestAcceptedLossIncludesRestoredWrites(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	payByCard := func(store *client.Client, key string) error {
		checkout := newTentCheckout(key, 1)
		checkout.Payment = client.Payment{Authorization: "auth_81", Amount: 100}
		_, err := store.Checkout(t.Context(), checkout)
		return err
	}
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store := createShop(t, c, 10, 1000)
		_, err := store.Deposit(t.Context(), "alice", "restored-deposit", 5)
		c.RequireNoError(errors.Join(err, payByCard(store, "restored")))
		takeBackup(c, directory)
	})
	runStep(t, "target", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		nodes := c.RequireNodes("database:payment")
		c.RequireNoError(errors.Join(c.Kill(nodes...), c.SaveDisk(nodes...), c.Restart(devcluster.RestartOptions{}, nodes...)))
		c.RequireReady()
		c.RequireCommand("restore", "--from", directory)
		trustSavedPaymentDisks(t, c)
		if err := payByCard(openGoClient(t, getAdminConfig(c)), "repeated"); err == nil || !strings.Contains(err.Error(), "authorization_used") {
			t.Errorf("the restored order's authorization got the error %v, expected authorization_used", err)
		}
		if output, _ := c.RunCommand("audit"); !strings.Contains(output, "restored-deposit") {
			t.Errorf("the audit does not list restored-deposit: %s", output)
		}
	})
}
