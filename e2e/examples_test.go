package e2e

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func buildExamples(t *testing.T) (binaryDirectory string) {
	binaryDirectory = t.TempDir()
	if _, err := clustertest.RunProgram(t.Context(), clustertest.GetModuleRoot(t), "go", "build", "-o", binaryDirectory, "./examples/..."); err != nil {
		t.Fatal(err)
	}
	return binaryDirectory
}

func newExampleCommand(t *testing.T, c *clustertest.Cluster, path, token string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), path, append([]string{"-endpoints", strings.Join(c.ListAPIURLs(), ",")}, arguments...)...)
	command.Env = append(os.Environ(), "CHECKOUTDB_TOKEN="+token)
	return command
}

func TestExampleVoidsNoAuthorizationThatPaysForConcurrentCart(t *testing.T) {
	t.Parallel()
	path := filepath.Join(buildExamples(t), "checkout")
	c := clustertest.Start(t, clustertest.Options{})
	store := createShop(t, c, 100, 100)
	_, err := store.CreateSKUs(t.Context(), []client.NewSKU{{SKU: "lamp", Price: 100}})
	c.RequireNoError(err)
	var mutex sync.Mutex
	voided := map[string]bool{}
	buySKU := func(customerID, skuName, cartID string, payment ...string) {
		output, err := newExampleCommand(t, c, path, c.Tokens.Storefront[0], append(payment, "-customer", customerID, "-sku", skuName, "-cart", cartID)...).CombinedOutput()
		if err != nil {
			t.Errorf("cart %s of %s: %v: %s", cartID, customerID, err, output)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for line := range strings.Lines(string(output)) {
			if authorization, isVoided := strings.CutPrefix(strings.TrimSpace(line), "void "); isVoided {
				voided[authorization] = true
			}
		}
	}
	// Each cart ID buys the tent for one customer, and the sold-out lamp for another. Buy is pressed twice.
	customerIDs, skuNames := []string{"first", "second", "third", "fourth"}, []string{"tent", "lamp"}
	var shoppers sync.WaitGroup
	for index, customerID := range customerIDs {
		for range 2 {
			shoppers.Go(func() { buySKU(customerID, skuNames[index%2], "even", "-card") })
			shoppers.Go(func() { buySKU(customerID, skuNames[1-index%2], "odd", "-card") })
		}
		shoppers.Go(func() {
			buySKU(customerID, "lamp", "declined", "-authorization", "shared")
			buySKU(customerID, "tent", "later", "-authorization", "shared")
		})
	}
	shoppers.Wait()
	orderCount := 0
	for _, customerID := range customerIDs {
		for order, err := range store.ListCustomerOrders(t.Context(), customerID, client.ListOptions{}) {
			c.RequireNoError(err)
			if orderCount++; voided[order.Payment.Authorization] {
				t.Errorf("order %s of %s has the voided authorization %s", order.IdempotencyKey, customerID, order.Payment.Authorization)
			}
		}
	}
	if orderCount != 2*len(customerIDs) || len(voided) != len(customerIDs) {
		t.Errorf("got %d orders and the voided authorizations %v, expected two orders and one of those per customer", orderCount, voided)
	}
}

func TestExamplesBuyAndCapture(t *testing.T) {
	t.Parallel()
	binaryDirectory := buildExamples(t)
	c := clustertest.Start(t, clustertest.Options{})
	store := createShop(t, c, 3, 100)
	runExample := func(name, token string, arguments ...string) string {
		t.Helper()
		output, err := newExampleCommand(t, c, filepath.Join(binaryDirectory, name), token, arguments...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", name, err, output)
		}
		return string(output)
	}
	buyTent := func(customerID, cartID, authorization string, arguments ...string) string {
		arguments = append(arguments, "-customer", customerID, "-sku", "tent", "-cart", cartID, "-authorization", authorization)
		return runExample("checkout", c.Tokens.Storefront[0], arguments...)
	}
	requireOutput := func(actual, expected string) {
		t.Helper()
		if actual != expected {
			t.Fatalf("the example printed %q, expected %q", actual, expected)
		}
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

	// A press of Buy before the sale opens does not end the cart.
	const nextAttempt = "to try again, use -attempt 2\n"
	requireCatalogWrite(t, c, patchTent, `{"on_sale":false}`)
	requireOutput(buyTent("guest", "cart-1", "auth_0"), "declined: not_on_sale\n"+nextAttempt)
	requireCatalogWrite(t, c, patchTent, `{"on_sale":true}`)
	requireOutput(buyTent("guest", "cart-1", "auth_0"), "declined: not_on_sale\n"+nextAttempt)
	requireOutput(buyTent("guest", "cart-1", "auth_1"), "declined for another request: not_on_sale\n"+nextAttempt)
	firstID := parseOrderID(buyTent("guest", "cart-1", "auth_1", "-attempt", "2"))
	for _, patch := range []string{`{"price":120}`, `{"price":100}`} {
		requireCatalogWrite(t, c, patchTent, patch)
		requireOutput(buyTent("guest", "cart-1", "auth_1", "-attempt", "2"), "order "+firstID+", total 100, replayed true\n")
	}
	requireOutput(buyTent("guest", "cart-2", "auth_1"), "declined: authorization_used\n"+nextAttempt)
	requireSettlements("capture 100 on auth_1 for order " + firstID)

	requireOutput(buyTent("alice", "cart-3", "auth_3", "-endpoints", startLossyProxy(t, c, false)), "declined: cancelled\n"+nextAttempt)
	requireOutput(buyTent("guest", "cart-3", "auth_1", "-endpoints", startLossyProxy(t, c, false)), "declined: cancelled\n"+nextAttempt)
	if output := buyTent("guest", "cart-8", "", "-card", "-endpoints", startLossyProxy(t, c, false)); !strings.HasPrefix(output, "declined: cancelled\nvoid auth_") {
		t.Fatalf("the example printed %q, expected it to void the cancelled key's own authorization", output)
	}
	output := buyTent("alice", "cart-4", "auth_4", "-endpoints", startLossyProxy(t, c, true))
	secondID := parseOrderID(output)
	requireOutput(output, "order "+secondID+", found by its key\n")
	balanceOrderID := parseOrderID(buyTent("alice", "cart-5", ""))
	requireOutput(buyTent("guest", "cart-6", "auth_6"), "declined: out_of_stock\n"+nextAttempt)

	expected := []string{"capture 100 on auth_4 for order " + secondID, "refund 100 on auth_4 for order " + secondID}
	for _, orderID := range []string{secondID, balanceOrderID} {
		receipt, err := store.RefundOrder(t.Context(), orderID, "refund-"+orderID, false)
		c.RequireNoError(err)
		expected = append(expected, "record "+receipt.RefundID+" for order "+orderID+": 100, restock false")
	}
	requireSettlements(expected...)
	requireSettlements()
	// Each refund went either to the card or to the balance.
	if account, err := store.GetAccount(t.Context(), "alice"); err != nil || account.Balance != 100 {
		t.Errorf("got the account %+v and error %v, expected the initial balance 100", account, err)
	}
	if account, err := store.GetAccount(t.Context(), "guest"); !errors.Is(err, client.NotFound) {
		t.Errorf("got the guest's account %+v and error %v, expected %v", account, err, client.NotFound)
	}

	sale := &client.Sale{Price: 70, StartsAt: time.Now().Add(-time.Hour), EndsAt: time.Now().Add(time.Hour)}
	_, err := store.CreateSKUs(t.Context(), []client.NewSKU{{SKU: "lamp", Price: 100, Stock: 1, Sale: sale}})
	c.RequireNoError(err)
	output = runExample("checkout", c.Tokens.Storefront[0], "-customer", "guest", "-sku", "lamp", "-cart", "cart-7", "-authorization", "auth_7")
	requireOutput(output, "order "+parseOrderID(output)+", total 70, replayed false\n")
}

// startLossyProxy leaves a checkout's outcome unknown: it answers the first attempt with 504, and the next with 401.
func startLossyProxy(t *testing.T, c *clustertest.Cluster, isCheckoutDelivered bool) string {
	nodeURL, err := url.Parse(c.ListAPIURLs()[0])
	c.RequireNoError(err)
	node, routes := httputil.NewSingleHostReverseProxy(nodeURL), http.NewServeMux()
	var hasAttempt atomic.Bool
	routes.Handle("/", node)
	routes.Handle("/v1/routing", http.NotFoundHandler())
	routes.HandleFunc("/v1/customers/{customer_id}/checkouts", func(w http.ResponseWriter, r *http.Request) {
		if hasAttempt.Load() {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		response := httptest.NewRecorder()
		if isCheckoutDelivered {
			node.ServeHTTP(response, r)
		}
		hasAttempt.CompareAndSwap(false, !isCheckoutDelivered || response.Code == http.StatusCreated)
		w.WriteHeader(http.StatusGatewayTimeout)
	})
	proxy := httptest.NewServer(routes)
	t.Cleanup(proxy.Close)
	return proxy.URL
}
