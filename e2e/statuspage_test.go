package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("CI") != "" {
		t.Fatal("CI is set, but chromium is not on PATH")
	}
	t.Skip("install chromium on PATH to test the status page")
	return ""
}

func startBrowser(t *testing.T, executable string) context.Context {
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath(executable), chromedp.Flag("no-sandbox", os.Geteuid() == 0)}
	for _, flag := range []string{"headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking", "disable-component-update", "disable-sync", "disable-dev-shm-usage"} {
		options = append(options, chromedp.Flag(flag, true))
	}
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopAllocator)
	browser, stopBrowser := chromedp.NewContext(allocator)
	t.Cleanup(stopBrowser)
	return browser
}

func TestStatusPageInBrowser(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := clustertest.Start(t, clustertest.Options{})
	browser, nodeURL, nodes := startBrowser(t, chromium), c.ListAPIURLs()[0], c.ListNodes()

	const markupSKU = "<img src=x><b>tent</b>"
	sendAPIRequest(t, "POST", nodeURL+"/v1/skus", c.Tokens.Admin[0], "", `{"skus":[{"sku":"`+markupSKU+`","price":0,"stock":1000000000}]}`)
	sendAPIRequest(t, "POST", nodeURL+"/v1/accounts", c.Tokens.Admin[0], "", `{"accounts":[{"customer_id":"ann","balance":0}]}`)
	batchCount := 0
	// sendCheckouts sends 50 new checkouts, a duplicate of each, and one decline to a node that does not serve the page.
	sendCheckouts := func() {
		batchCount++
		const format = `{"customer_id":%q,"idempotency_key":"%d-%d","lines":[{"sku":%q,"quantity":1,"unit_price":0}]}`
		items := []string{fmt.Sprintf(format, "nobody", batchCount, 0, markupSKU)}
		for i := range 100 {
			items = append(items, fmt.Sprintf(format, "ann", batchCount, i/2, markupSKU))
		}
		sendAPIRequest(t, "POST", c.ListAPIURLs()[1]+"/v1/checkouts/batch", c.Tokens.Storefront[0], "", `{"checkouts":[`+strings.Join(items, ",")+`]}`)
	}
	waitForText := func(selector, pattern string) {
		t.Helper()
		clustertest.WaitUntil(t, selector+" matches "+pattern, func() error {
			sendCheckouts()
			expression := "(element => element.checkVisibility() ? element.innerText : '')(document.querySelector(" + strconv.Quote(selector) + "))"
			if text, err := chromedp.Run(browser, chromedp.Evaluate[string](expression)); err != nil || !regexp.MustCompile(pattern).MatchString(text) {
				return fmt.Errorf("got text %q and error %w", text, err)
			}
			return nil
		})
	}
	signIn := func(token string) {
		c.RequireNoError(chromedp.Do(browser, chromedp.SendKeys(chromedp.CSS("#token"), token), chromedp.Click(chromedp.CSS("#sign-in button"))))
	}

	c.RequireNoError(chromedp.Do(browser, chromedp.Navigate(nodeURL+"/status")))
	signIn(c.Tokens.Storefront[0])
	waitForText("#error", "not the admin token")
	signIn(c.Tokens.Admin[0])
	waitForText("#committed", `^[1-9]`)
	waitForText("#outcomes", `unknown_account`)
	waitForText("#duplicates", `^(4\d|50)\.\d%$`)
	waitForText("#p99", `\d+ ms`)
	waitForText("#in-doubt-age", `\d+ ms`)
	waitForText("#hot-skus", `^`+regexp.QuoteMeta(markupSKU)+`\s+[\d,.]+\s+999,`)
	waitForText("#zones", `(?s)Zone.*leads.*Zone.*Zone`)

	pausedNode := nodes[len(nodes)-1]
	c.RequireNoError(c.Pause(pausedNode))
	waitForText("#warnings", `unreachable from .*\(1\): `+pausedNode)
	waitForText("#committed", `^[1-9]`)
	c.RequireNoError(c.Resume(pausedNode))

	c.RequireNoError(c.Isolate(t.Context(), nodes[0]))
	waitForText("#zones .degraded", nodes[0]+`.*knows no leader`)
	c.RequireNoError(c.Kill(nodes[0]))
	waitForText("#error", "out of date")
}
