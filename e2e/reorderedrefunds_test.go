package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// A restore loses a partial refund that the card has received, and the closing refund after it, which is repeated first.
func TestRepeatedClosingRefundIncludesLostPartialOneAsExpected(t *testing.T) {
	t.Parallel()
	const total, partialAmount = 300, 100
	backup, directory, orderID := t.TempDir(), t.TempDir(), ""
	if _, err := clustertest.RunProgram(t.Context(), clustertest.GetModuleRoot(t), "go", "build", "-o", directory, "./examples/capture"); err != nil {
		t.Fatal(err)
	}
	paidAmounts := map[string]int{} // The card processor pays once per key.
	runConsumer := func(t *testing.T, c *clustertest.Cluster) {
		command := exec.CommandContext(t.Context(), filepath.Join(directory, "capture"),
			"-endpoints", strings.Join(c.ListAPIURLs(), ","), "-cursor-file", filepath.Join(directory, "cursor"), "-exit-when-idle")
		command.Env = append(os.Environ(), "CHECKOUTDB_TOKEN="+c.Tokens.Admin[0])
		output, err := command.Output()
		c.RequireNoError(err)
		for _, match := range regexp.MustCompile(`refund (\d+) on .* \(key (\S+)\)`).FindAllStringSubmatch(string(output), -1) {
			if paidAmounts[match[2]] == 0 {
				paidAmounts[match[2]], _ = strconv.Atoi(match[1])
			}
		}
	}
	closeOrder := func(t *testing.T, c *clustertest.Cluster, store *client.Client) client.Event {
		_, err := store.RefundOrder(t.Context(), orderID, "remainder", false)
		c.RequireNoError(err)
		page, err := store.GetEvents(t.Context(), client.ListOptions{})
		c.RequireNoError(err)
		return page.Data[len(page.Data)-1]
	}
	var original client.Event
	runStep(t, "source", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		store, cart := createShop(t, c, 10, 0), newTentCheckout("cart", 3)
		cart.Payment = client.Payment{Authorization: "card", Amount: total}
		order, err := store.Checkout(t.Context(), cart)
		c.RequireNoError(err)
		orderID = order.OrderID
		takeBackup(c, backup)
		_, err = store.RefundPart(t.Context(), orderID, "part", client.PartialRefund{Amount: partialAmount})
		c.RequireNoError(err)
		runConsumer(t, c)
		original = closeOrder(t, c, store)
	})
	runStep(t, "target", clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster) {
		c.RequireCommand("restore", "--from", backup)
		repeated := closeOrder(t, c, openGoClient(t, getAdminConfig(c)))
		runConsumer(t, c)
		if len(paidAmounts) != 2 || paidAmounts[original.EventID] != total-partialAmount {
			t.Errorf("the card has received %v, expected %d and, under the key %s, %d", paidAmounts, partialAmount, original.EventID, total-partialAmount)
		}
		knownissue.ExpectFailure(t, knownissue.Deterministic, repeated.Refund.Amount != original.Refund.Amount,
			"event %s had the amount %d, and now has %d", repeated.EventID, original.Refund.Amount, repeated.Refund.Amount)
	})
}
