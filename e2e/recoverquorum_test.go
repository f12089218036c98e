package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

var replacedMachine = devcluster.RestartOptions{Disk: devcluster.EmptyDisk, Reboot: true}

func runRecoverQuorum(c *clustertest.Cluster, lost []string, arguments ...string) (string, error) {
	return c.RunCommand(append([]string{"recover-quorum", "--lost", strings.Join(lost, ","), "--accept-data-loss"}, arguments...)...)
}

func requireRecoverQuorumFailure(t *testing.T, c *clustertest.Cluster, expected string, lost []string, arguments ...string) {
	t.Helper()
	if output, err := runRecoverQuorum(c, lost, arguments...); err == nil || !strings.Contains(output+err.Error(), expected) {
		t.Fatalf("recover-quorum for %v returned %v and printed:\n%s\nexpected a failure with %q", lost, err, output, expected)
	}
}

func waitForStatusText(t *testing.T, c *clustertest.Cluster, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, "status prints "+expected, func() error {
		if output, _ := c.RunCommand("status"); !strings.Contains(output, expected) {
			return fmt.Errorf("status printed:\n%s", output)
		}
		return nil
	})
}

func requireNoLostMembers(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	for _, replica := range listReplicas(c.CollectStatus(t.Context()), c.ListNodes()...) {
		if replica.LostMembers != nil {
			t.Fatalf("group %s on node %s has given up %v, expected no member", replica.Group, replica.Node, replica.LostMembers)
		}
	}
}

func TestRecoverQuorumResumesRebootedClusterWithoutDeadMembers(t *testing.T) {
	c := startLoadedCluster(t)
	rebooted, dead := listNodesByNumber(1, 2, 3, 4), listNodesByNumber(5)
	c.RequireNoError(c.Kill(dead...))
	c.healAndWait()
	c.RequireNoError(c.Kill(rebooted...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, rebooted...))
	waitForStatusText(t, c.Cluster, "replies from payment-5. If their data is gone, run recover-quorum")
	c.requireNoAnswer(rebooted...)
	for range 2 {
		_, err := runRecoverQuorum(c.Cluster, dead)
		c.RequireNoError(err)
		c.healAndWait()
	}
	c.RequireNoError(c.Kill(rebooted...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, rebooted...))
	c.healAndWait() // The dead members stay given up.
	c.RequireNoError(c.Restart(replacedMachine, dead...))
	c.healAndWait()
	requireNoLostMembers(t, c.Cluster)
	c.checkHistory()
}

func TestRecoverQuorumRefusesBadInputAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	payments := c.RequireNodes("database:payment")
	if _, err := c.RunCommand("recover-quorum", "--lost", payments[0]); err == nil || !strings.Contains(err.Error(), "--accept-data-loss") {
		t.Fatalf("recover-quorum without --accept-data-loss returned %v", err)
	}
	requireRecoverQuorumFailure(t, c, `"payment-9"`, []string{"payment-9"})
	requireRecoverQuorumFailure(t, c, "all members of group payment-0", payments)
	requireRecoverQuorumFailure(t, c, "payment-1 is running with intact logs", payments[:1])

	c.RequireNoError(c.Kill(payments...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, payments[2:]...))
	waitForStatusText(t, c, "replies from payment-1, payment-2")
	requireRecoverQuorumFailure(t, c, "needs the reports of payment-2", payments[:1], "--timeout", "2s")
	requireRecoverQuorumFailure(t, c, "payment-3 is running with intact logs", payments[:3])
	c.RequireNoError(c.Restart(replacedMachine, payments[2]))
	requireRecoverQuorumFailure(t, c, "the disks of payment-3 have lost writes", payments[:2])
	c.RequireNoError(c.Restart(replacedMachine, payments[3:]...))
	requireRecoverQuorumFailure(t, c, "dump and salvage", payments[:2])
	requireNoLostMembers(t, c)
}

// The paused members neither reply to the new processes nor refuse their connections.
func TestRecoverQuorumWaitsForPausedHolders(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, payments := createShop(t, c, 100, 10_000), c.RequireNodes("database:payment")
	lost, holders := payments[:3], payments[3:]
	c.RequireNoError(c.Kill(lost[1:]...)) // Every later commit needs both holders.
	_, err := store.Checkout(t.Context(), newTentCheckout("kept", 1))
	c.RequireNoError(err)
	expected, err := store.GetAccount(t.Context(), "alice")
	c.RequireNoError(err)
	c.RequireNoError(c.Pause(holders...))
	c.RequireNoError(c.Restart(replacedMachine, lost...))
	requireRecoverQuorumFailure(t, c, "needs the reports of payment-4, payment-5", lost, "--timeout", "8s")

	c.RequireNoError(c.Resume(holders...))
	for range 2 {
		_, err = runRecoverQuorum(c, lost)
		c.RequireNoError(err)
		c.RequireReady()
	}
	if account, err := store.GetAccount(t.Context(), "alice"); err != nil || account.Balance != expected.Balance {
		t.Fatalf("the account is %+v with the error %v, expected the balance %d", account, err, expected.Balance)
	}
	c.RequireCommand("audit")
}

func TestRecoverQuorumLeavesGroupRolledBackUntilItsDisksReturn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, payments := createShop(t, c, 100, 10_000), c.RequireNodes("database:payment")
	holders, lagging := payments[:3], payments[3:]
	c.RequireNoError(c.Kill(lagging...))
	_, err := store.Checkout(t.Context(), newTentCheckout("only on the holders", 1))
	c.RequireNoError(err)
	expected, err := store.GetAccount(t.Context(), "alice") // The read waits for the decision.
	c.RequireNoError(err)
	c.RequireNoError(c.Kill(holders...))
	c.RequireNoError(c.SaveDisk(holders...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, lagging...))
	requireRecoverQuorumFailure(t, c, "start 1 of payment-1, payment-2, payment-3 on empty", holders, "--timeout", "5s")
	c.RequireNoError(c.Restart(replacedMachine, holders[0]))
	for range 2 {
		requireRecoverQuorumFailure(t, c, "was rolled back", holders)
	}
	waitForStatusText(t, c, "dump and salvage")
	if response, body := sendAPIRequest(t, http.MethodGet, c.ListAPIURLs()[0]+"/v1/customers/alice/account", c.Tokens.Admin[0], "", ""); response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("the read of the account returned %d %s, expected 503", response.StatusCode, body)
	}

	c.RequireNoError(c.Restart(restoredCopy, holders...))
	c.RequireNoError(c.Restart(replacedMachine, lagging...))
	c.RequireReady()
	if account, err := store.GetAccount(t.Context(), "alice"); err != nil || account.Balance != expected.Balance {
		t.Fatalf("the account is %+v with the error %v, expected the balance %d", account, err, expected.Balance)
	}
	c.RequireCommand("audit")
}

func TestConsistentCopyIsRefusedWithoutReboot(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, nodes := createShop(t, c, 100, 10_000), c.ListNodes()
	c.RequireNoError(c.Kill(nodes...))
	c.RequireNoError(c.SaveDisk(nodes...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, nodes...))
	_, err := store.Checkout(t.Context(), newTentCheckout("lost", 1))
	c.RequireNoError(err)
	c.RequireReady()
	c.RequireNoError(c.Kill(nodes...))
	for _, options := range []devcluster.RestartOptions{{Disk: devcluster.OldDisk}, {Reboot: true}} {
		c.RequireNoError(c.Restart(options, nodes...))
		waitForStatusText(t, c, "rolled_back in group order-0")
		waitForStatusText(t, c, "dump and salvage")
	}
	requireRecoverQuorumFailure(t, c, "no other member of group order-0 has an intact log", c.RequireNodes("database:order")[:3])
}
