package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestExamplesBuyAndCapture(t *testing.T) {
	t.Parallel()
	binaryDirectory := t.TempDir()
	if _, err := clustertest.RunProgram(t.Context(), clustertest.GetModuleRoot(t), "go", "build", "-o", binaryDirectory, "./examples/..."); err != nil {
		t.Fatal(err)
	}
	c := clustertest.Start(t, clustertest.Options{})
	store := createShop(t, c, 2, 0)
	runExample := func(name, token string, arguments ...string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, name), append(arguments, "-endpoints", strings.Join(c.ListAPIURLs(), ","))...)
		command.Env = append(os.Environ(), "CHECKOUTDB_TOKEN="+token)
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", name, err, output)
		}
		return string(output)
	}
	buyTent := func(cartID string) string {
		return runExample("checkout", c.Tokens.Admin[0], "-card", "-customer", "alice", "-sku", "tent", "-cart", cartID)
	}
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	requireSettlements := func(expected ...string) {
		t.Helper()
		output := runExample("capture", c.Tokens.Admin[0], "-cursor-file", cursorPath, "-exit-when-idle")
		lines := strings.SplitAfter(output, "\n")
		if len(lines) != len(expected)+1 {
			t.Fatalf("got %q, expected %q", output, expected)
		}
		for i := range expected {
			if !strings.HasPrefix(lines[i], expected[i]) {
				t.Fatalf("got %q, expected %q", output, expected)
			}
		}
	}
	parseOrderID := func(output string) string { return strings.TrimSuffix(strings.Fields(output)[1], ",") }

	firstID := parseOrderID(buyTent("cart-1"))
	if output := buyTent("cart-1"); output != "order "+firstID+", total 100, replayed true\n" {
		t.Fatalf("the second press of Buy printed %q", output)
	}
	requireSettlements("capture 100 for order " + firstID)
	secondID := parseOrderID(buyTent("cart-2"))
	if output := buyTent("cart-3"); output != "declined: out_of_stock\n" {
		t.Fatalf("buying a sold-out SKU printed %q", output)
	}
	_, err := store.RefundOrder(t.Context(), firstID, "refund", false)
	c.RequireNoError(err)
	requireSettlements("capture 100 for order "+secondID, "refund 100 for order "+firstID)
	requireSettlements()
	// A consumer that has lost its cursor repeats every event, and a shopper repeats a declined cart.
	c.RequireNoError(os.Remove(cursorPath))
	requireSettlements("capture", "capture", "refund 100 for order "+firstID)
	buyTent("cart-3")
	account, err := store.GetAccount(t.Context(), "alice")
	if err != nil || account.Balance != 0 {
		t.Fatalf("got the account %+v and error %v after a decline and a refund, expected the balance 0", account, err)
	}
}
