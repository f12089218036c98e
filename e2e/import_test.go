package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestImportThenExplain(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, ctx := openGoClient(t, getAdminConfig(c)), t.Context()
	writeCSV := func(content string) string {
		path := filepath.Join(t.TempDir(), "input.csv")
		c.RequireNoError(os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	requireOutput := func(expected string, arguments ...string) {
		t.Helper()
		if output := c.RequireCommand(arguments...); !strings.Contains(output, expected) {
			t.Fatalf("%q printed %q, expected %q", arguments, output, expected)
		}
	}

	skus := writeCSV("\ufeffAutumn sale;;\r\nSKU;Price;Stock\r\ntent;1;5\r\nstove;12,90;3\r\n;;\r\n")
	if _, err := c.RunCommand("import", "skus", skus); err == nil || !strings.Contains(err.Error(), `row 4, column price: "12,90"`) {
		t.Fatalf("a decimal price without --decimals gave %v", err)
	}
	requireOutput("2 rows are valid", "import", "skus", skus, "--decimals=2", "--dry-run")
	if rowCount := countListRows(t, store.ListSKUs(ctx, client.ListOptions{})); rowCount != 0 {
		t.Fatalf("a refused import and a dry run wrote %d SKUs", rowCount)
	}
	requireOutput("2 rows: ", "import", "skus", skus, "--decimals=2")
	if stove, err := store.GetSKU(ctx, "stove"); err != nil || stove.Price != 1290 || stove.Stock != 3 {
		t.Fatalf("got %+v, %v", stove, err)
	}

	var content strings.Builder
	content.WriteString("customer_id,balance\nalice,250\n")
	for i := range 12_000 {
		fmt.Fprintf(&content, "customer-%d,%d\n", i, i)
	}
	accounts := writeCSV(content.String())
	requireOutput("12001 rows: ", "import", "accounts", accounts)
	order, err := store.Checkout(ctx, newTentCheckout("bought", 2))
	c.RequireNoError(err)
	requireOutput("0 created, 12001 already existed", "import", "accounts", accounts)

	requireOutput("Charge:   "+order.OrderID+", committed, amount 200", "explain", "alice", "bought")
	requireOutput("Balance:  50 now", "explain", "alice", "bought")
	requireOutput("none is stored", "explain", "alice", "declined")
	if _, err := store.Checkout(ctx, newTentCheckout("declined", 1)); err == nil {
		t.Fatal("the rerun of the import restored the balance")
	}
	requireOutput("checkout declined, insufficient_funds", "explain", "alice", "declined")
	_, err = store.RefundOrder(ctx, order.OrderID, "returned", true)
	c.RequireNoError(err)
	requireOutput("Order:    "+order.OrderID+", refunded", "explain", "alice", "returned")
	requireOutput(`"operation":"refund"`, "explain", "alice", "returned", "--json")
}
