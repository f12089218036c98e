package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func openWorkingStatusPage(t *testing.T) (*clustertest.Cluster, *statusPage) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	page := openStatusPage(t, c.ListAPIURLs()[0])
	page.signIn(c.Tokens.Admin[0])
	page.waitForValue("document.title", "^Checkouts work")
	return c, page
}

func TestStatusPageNamesTimeoutsAndTransactionsInDoubt(t *testing.T) {
	c, page := openWorkingStatusPage(t)
	requireCatalogWrite(t, c, "POST /v1/skus", `{"skus":[{"sku":"tent","price":0,"stock":1000000}]}`)
	requireCatalogWrite(t, c, "POST /v1/accounts", `{"accounts":[{"customer_id":"ann","balance":0}]}`)
	c.RequireNoError(c.HoldDecisions(t.Context()))
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	checkoutCount := 0
	page.beforePoll = func() {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		checkoutCount++
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.ListAPIURLs()[0]+"/v1/customers/ann/checkouts",
			strings.NewReader(`{"lines":[{"sku":"tent","quantity":1,"unit_price":0}]}`))
		c.RequireNoError(err)
		request.Header = http.Header{"Authorization": {"Bearer " + c.Tokens.Storefront[0]}, "Idempotency-Key": {fmt.Sprint(checkoutCount)}}
		if response, err := transport.RoundTrip(request); err == nil {
			_ = response.Body.Close()
		}
	}
	page.waitForText("#verdict", `(?s)^Checkouts fail\n.*100% are abandoned by their clients`)
	page.beforePoll = func() {}
	page.waitForText("#verdict", `^Checkouts fail\n+Transactions have been in doubt for \d+ s in [^\n]*inventory group 0[^\n]*$`)
}

func TestStatusPageNamesFullDisksAsCause(t *testing.T) {
	c, page := openWorkingStatusPage(t)
	c.RequireNoError(c.FillDisk(t.Context(), "order-1", "order-2", "order-3"))
	page.waitForText("#causes", `^Storage errors at nodes order-1, order-2, order-3 stop order groups [^\n]*$`)
}

func TestStatusPageTitleHasNoOutdatedVerdict(t *testing.T) {
	c, page := openWorkingStatusPage(t)
	// A headless browser has no hidden tabs.
	const setHidden = "Object.defineProperty(document, 'hidden', {value: %t, configurable: true}).dispatchEvent(new Event('visibilitychange')), document.title"
	page.waitForValue(fmt.Sprintf(setHidden, true), "^Unknown")
	page.waitForValue(fmt.Sprintf(setHidden, false), "^Checkouts work")
	c.RequireNoError(chromedp.Do(page.browser, chromedp.Click(chromedp.CSS("#sign-out"))))
	page.waitForValue("document.title", "^Unknown")
}

// startCardCheckouts keeps a Go client busy with new customers until the test ends. Each call is abandoned after timeout.
func startCardCheckouts(t *testing.T, c *clustertest.Cluster, timeout time.Duration) {
	store := createShop(t, c, 1_000_000, 0)
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	calls.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				checkout := newTentCheckout("cart/1", 1)
				checkout.CustomerID, checkout.Payment = rand.Text(), client.Payment{Authorization: "a", Amount: 100}
				_, _ = store.Checkout(ctx, checkout) // The page reports the outcomes.
			})
		}
	})
}

func TestStatusPageSaysThatCheckoutsCommitWhileDeliveryIsHeld(t *testing.T) {
	c, page := openWorkingStatusPage(t)
	startCardCheckouts(t, c, time.Second)
	c.RequireNoError(c.HoldDelivery(t.Context()))
	page.waitForText("#verdict", `^Checkouts commit, but transactions stay in doubt\n+Transactions have been in doubt for \d+ s`)
}

func TestStatusPageCountsCommitsWhoseRequestsTimedOut(t *testing.T) {
	c, page := openWorkingStatusPage(t)
	c.RequireNoError(c.SlowDown(t.Context(), control.Slowness{DelayMilliseconds: 150}, c.ListNodes()...))
	startCardCheckouts(t, c, 250*time.Millisecond) // No quorum round trip is that short.
	page.waitForText("#verdict", `^Checkouts commit, but 100% of requests fail\n`)
	page.waitForText("#committed", `[1-9]`)
}

// The cut set has the only inventory group of a half of the SKUs, so no node is ready.
func TestStatusPageNamesCutNodesAndFailingShare(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{OrderNodeCount: 10, GroupCounts: config.GroupCounts{OrderGroups: 2, InventoryGroups: 2, PaymentGroups: 1}})
	page := openStatusPage(t, c.ListAPIURLs()[0])
	page.signIn(c.Tokens.Admin[0])
	startCardCheckouts(t, c, 400*time.Millisecond)
	l := c.GetConfig().Layout
	otherInventory := l.ListGroups(layout.Inventory)[0]
	if otherInventory.ID == l.FindGroup(layout.Inventory, layout.HashSlot([]byte("tent"))) {
		otherInventory = l.ListGroups(layout.Inventory)[1]
	}
	cutNodes := c.RequireNodes("group:" + otherInventory.Name)
	c.RequireNoError(c.Isolate(t.Context(), cutNodes...))
	cutNodes = slices.DeleteFunc(c.ListNodes(), func(name string) bool { return !slices.Contains(cutNodes, name) }) // In the page's order.
	page.waitForText("#verdict", `^Checkouts commit, but about 75% cannot, and [3-7]\d% of requests fail\n+The network has cut off nodes `+strings.Join(cutNodes, ", ")+
		`, and with them order group \d and inventory group \d\..*\n+About 75% of checkouts need a group that is down`)
	page.waitForText("#zones", cutNodes[0]+`\s*cut off`)
}
