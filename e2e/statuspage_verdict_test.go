package e2e

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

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
	page.waitForText("#verdict", `(?s)^Checkouts fail\n.*100% of checkouts are abandoned by their clients`)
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
