package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/history"
)

func TestConcurrentDuplicatesAtAllNodesHaveOneEffect(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{GatewayNodeCount: 1})
	const roundCount = 20
	for round := range roundCount {
		mapConcurrently(c.newProbeCheckouts(), func(request history.Request) []*history.Call {
			return mapConcurrently(c.ListAPIURLs(), func(url string) *history.Call {
				duplicate := request
				if round%2 == 1 && slices.Index(c.ListAPIURLs(), url)%2 == 1 {
					duplicate.Amount++
				}
				return c.Send(t.Context(), url, duplicate, progressTimeout)
			})
		})
	}
	if count, expected := c.checkHistory().Outcomes["checkout"], roundCount*len(c.probeCustomers); count != expected {
		t.Errorf("%d checkouts committed, expected %d", count, expected)
	}
}

func TestThousandBuyersGetOneUnit(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{})
	line := client.Line{SKU: c.AddPrefix("last-unit"), Quantity: 1, UnitPrice: 5}
	carts := [][]client.Line{{line}, {line, line}, append([]client.Line{line}, c.probeLines...)}
	var accounts []client.NewAccount
	var requests []history.Request
	for i := range 1000 {
		// Every fourth buyer cannot pay, and its reservation must not cause another buyer's decline.
		accounts = append(accounts, client.NewAccount{CustomerID: c.AddPrefix(fmt.Sprint("buyer-", i)), Balance: int64(100 * (i % 4))})
		requests = append(requests, history.Request{Operation: history.Checkout, Owner: accounts[i].CustomerID, Key: "cart", Lines: carts[i%len(carts)]})
	}
	c.RequireNoError(c.CreateRows(t.Context(), accounts, []client.NewSKU{{SKU: line.SKU, Price: line.UnitPrice, Stock: 1}}))
	for _, quantity := range []string{"0", "-1", "9007199254740991", "18446744073709551617"} {
		body := fmt.Sprintf(`{"lines":[{"sku":%q,"quantity":%s,"unit_price":5}]}`, line.SKU, quantity)
		url := c.ListAPIURLs()[0] + "/v1/customers/" + accounts[1].CustomerID + "/checkouts"
		if response, text := sendAPIRequest(t, http.MethodPost, url, c.Tokens.Admin[0], "cart", body); response.StatusCode != http.StatusBadRequest {
			t.Errorf("quantity %s returned %d %s, expected 400", quantity, response.StatusCode, text)
		}
	}
	c.sendUntilAnswered(requests)
	if count := c.checkHistory().Outcomes["checkout"]; count != 1 {
		t.Errorf("%d checkouts committed, expected 1", count)
	}
}

func TestRetryAfterDisconnectReturnsTheOneOrder(t *testing.T) {
	c := startLoadedCluster(t)
	disconnect := func(requests []history.Request, timeout time.Duration) {
		mapConcurrently(requests, func(request history.Request) *history.Call {
			return c.Send(t.Context(), c.ListAPIURLs()[c.keyCount%len(c.ListAPIURLs())], request, timeout)
		})
	}
	// The timeouts span the steps of a commit.
	for timeout := 100 * time.Microsecond; timeout < 50*time.Millisecond; timeout += timeout / 3 {
		requests := c.newProbeCheckouts()
		disconnect(requests, timeout)
		c.requireCommitted(requests)
	}

	store := createShop(t, c.Cluster, 10, 1000)
	c.RequireNoError(c.HoldDecisions(t.Context()))
	requests := c.newProbeCheckouts()
	disconnect(requests, 100*time.Millisecond)
	// The hold outlasts two attempts of the Go client.
	released := make(chan error, 1)
	time.AfterFunc(1200*time.Millisecond, func() { released <- c.ReleaseDecisions(t.Context()) })
	_, err := store.Checkout(t.Context(), newTentCheckout("held", 1))
	c.RequireNoError(<-released)
	c.RequireNoError(err)
	if count := countListRows(t, store.ListCustomerCharges(t.Context(), "alice", client.ListOptions{})); count != 1 {
		t.Errorf("the Go client's retries caused %d charges, expected 1", count)
	}
	c.requireCommitted(requests)
	c.checkHistory()
}

func TestCheckCommandReportsCleanHistory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	var report history.Report
	c.RequireNoError(json.Unmarshal([]byte(c.RequireCommand("check", "--duration", "2s", "--json")), &report))
	if !report.IsClean() || report.CommittedCount == 0 || report.ReadCount == 0 {
		t.Error(report.FormatText())
	}
}
