package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func writeCSV(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input.csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestImportThenExplain(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, ctx := openGoClient(t, getAdminConfig(c)), t.Context()
	requireOutput := func(expected string, arguments ...string) {
		t.Helper()
		if output := c.RequireCommand(arguments...); !strings.Contains(output, expected) {
			t.Fatalf("%q printed %q, expected %q", arguments, output, expected)
		}
	}

	skus := writeCSV(t, "\ufeffAutumn sale;;\r\nSKU;Price;Stock\r\ntent;1;5\r\nstove;12,90;3\r\n;;\r\n")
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
	accounts := writeCSV(t, content.String())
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

func TestImportOverExistingRows(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, ctx := openGoClient(t, getAdminConfig(c)), t.Context()
	_, err := store.CreateSKUs(ctx, []client.NewSKU{{SKU: "tent ", Price: 100, Stock: 5}, {SKU: "caf\u00e9", Price: 30, Stock: 7, PurchaseLimit: new(int64(2))}})
	c.RequireNoError(err)
	_, err = store.CreateAccounts(ctx, []client.NewAccount{{CustomerID: "alice", Balance: 10}})
	c.RequireNoError(err)
	describeCatalog := func() string {
		var rows []string
		for sku, err := range store.ListSKUs(ctx, client.ListOptions{}) {
			c.RequireNoError(err)
			rows = append(rows, fmt.Sprintf("%q %d %d %d %t", sku.SKU, sku.Price, sku.Stock, *cmp.Or(sku.PurchaseLimit, new(int64(-1))), sku.OnSale))
		}
		slices.Sort(rows)
		return strings.Join(rows, "; ")
	}
	expectedCatalog := describeCatalog()
	const header = "sku,price,stock\n"
	for _, step := range []struct{ arguments, content, expectedError, expectedOutput, newCatalog string }{
		{arguments: "skus", content: header + "new,1,1\ncaf\u00e9,25,7", expectedError: `row 3, "café": price is 30 in the cluster and 25 in the file`},
		{arguments: "skus --dry-run", content: header + "caf\u00e9,30,70", expectedError: "stock is 7 in the cluster and 70 in the file"},
		{arguments: "accounts", content: "customer,balance\nalice,20", expectedError: "balance is 10 in the cluster and 20 in the file"},
		{arguments: "accounts --update", content: "customer,balance\nalice,20", expectedError: "--update applies only to skus"},
		{arguments: "skus", content: header + `"tent ",100,5`, expectedOutput: "0 created, 1 already existed"},
		{arguments: "skus", content: header + "tent,100,5", expectedError: `the cluster has "tent "`},
		{arguments: "skus", content: header + "cafe\u0301,30,7", expectedError: `the cluster has "caf\u00e9"`},
		{arguments: "skus --update", content: "sku,price\ncaf\u00e9,1\ntypo,1", expectedError: `row 3, "typo": the SKU does not exist`},
		{arguments: "skus --update", content: "sku,stock\ncaf\u00e9,1", expectedError: "never changes stock"},
		{arguments: "skus --update --dry-run", content: "sku,price\ncaf\u00e9,1", expectedOutput: "price from 30 to 1"},
		{
			arguments: "skus --update --column price=sale", content: "sku,price,sale,stock\ncaf\u00e9,30,25,70\nnew,2,1,3",
			expectedOutput: "although the file has another: 1", newCatalog: `"café" 25 7 2 true; "new" 1 3 -1 true; "tent " 100 5 -1 true`,
		},
		{
			arguments: "skus --update", content: "sku,limit,on sale\ncaf\u00e9,,yes\n\"tent \",4,FALSE\nnew,,1",
			expectedOutput: "2 updated", newCatalog: `"café" 25 7 -1 true; "new" 1 3 -1 true; "tent " 100 5 4 false`,
		},
		{
			arguments: "skus", content: "sku,price,stock,on_sale\nstaged,9,8,no",
			newCatalog: `"café" 25 7 -1 true; "new" 1 3 -1 true; "staged" 9 8 -1 false; "tent " 100 5 4 false`,
		},
	} {
		output, err := c.RunCommand(append(strings.Fields("import "+step.arguments), writeCSV(t, step.content))...)
		if (err != nil) != (step.expectedError != "") || !strings.Contains(fmt.Sprint(err), step.expectedError) || !strings.Contains(output, step.expectedOutput) {
			t.Errorf("%+v printed %q with the error %v", step, output, err)
		}
		expectedCatalog = cmp.Or(step.newCatalog, expectedCatalog)
		if catalog := describeCatalog(); catalog != expectedCatalog {
			t.Fatalf("%+v left the catalog %s, expected %s", step, catalog, expectedCatalog)
		}
	}
}

func TestLookupsReturnEachExistingRowOnce(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store, ctx := openGoClient(t, getAdminConfig(c)), t.Context()
	var names, expectedRows, skuRows, accountRows []string
	var newSKUs []client.NewSKU
	var newAccounts []client.NewAccount
	for i := range int64(3300) {
		name := fmt.Sprint("row-", i)
		names, expectedRows = append(names, name, name+"-absent", name), append(expectedRows, fmt.Sprintln(name, i))
		newSKUs, newAccounts = append(newSKUs, client.NewSKU{SKU: name, Stock: i}), append(newAccounts, client.NewAccount{CustomerID: name, Balance: i})
	}
	_, err := store.CreateSKUs(ctx, newSKUs)
	c.RequireNoError(err)
	_, err = store.CreateAccounts(ctx, newAccounts)
	c.RequireNoError(err)
	skus, err := store.FindSKUs(ctx, names)
	c.RequireNoError(err)
	for _, sku := range skus {
		skuRows = append(skuRows, fmt.Sprintln(sku.SKU, sku.Supplied))
	}
	accounts, err := store.FindAccounts(ctx, names)
	c.RequireNoError(err)
	for _, account := range accounts {
		accountRows = append(accountRows, fmt.Sprintln(account.CustomerID, account.Supplied))
	}
	slices.Sort(expectedRows)
	for kind, rows := range map[string][]string{"SKUs": skuRows, "accounts": accountRows} {
		slices.Sort(rows)
		if !slices.Equal(rows, expectedRows) {
			t.Errorf("the %d found %s differ from the %d created ones", len(rows), kind, len(expectedRows))
		}
	}
	for _, invalidName := range []string{"", "..", strings.Repeat("x", 129)} {
		if _, err := store.FindAccounts(ctx, []string{"row-1", invalidName}); !strings.Contains(fmt.Sprint(err), "names[1]") {
			t.Errorf("the lookup of %q gave the error %v, expected one that names the field names[1]", invalidName, err)
		}
	}
}
