package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// statusPage is a node's status page in a browser.
type statusPage struct {
	t       *testing.T
	browser context.Context
	// beforePoll runs before each read of the page.
	beforePoll func()
}

func openStatusPage(t *testing.T, nodeURL string, options ...chromedp.ExecAllocatorOption) *statusPage {
	options = append(options, chromedp.ExecPath(clustertest.FindTool(t, "chromium", "chromium-browser", "google-chrome")), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	for _, flag := range []string{"headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking", "disable-component-update", "disable-sync", "disable-dev-shm-usage"} {
		options = append(options, chromedp.Flag(flag, true))
	}
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopAllocator)
	browser, stopBrowser := chromedp.NewContext(allocator)
	t.Cleanup(stopBrowser)
	if err := chromedp.Do(browser, chromedp.Navigate(nodeURL+"/status")); err != nil {
		t.Fatal(err)
	}
	return &statusPage{t: t, browser: browser, beforePoll: func() {}}
}

func (p *statusPage) signIn(token string) {
	p.t.Helper()
	if err := chromedp.Do(p.browser, chromedp.SendKeys(chromedp.CSS("#token"), token), chromedp.Click(chromedp.CSS("#sign-in button"))); err != nil {
		p.t.Fatal(err)
	}
}

func (p *statusPage) waitForValue(expression, pattern string) {
	p.t.Helper()
	clustertest.WaitUntil(p.t, expression+" matches "+pattern, func() error {
		p.beforePoll()
		if text, err := chromedp.Run(p.browser, chromedp.Evaluate[string](expression)); err != nil || !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("got text %q and error %w", text, err)
		}
		return nil
	})
}

func (p *statusPage) waitForText(selector, pattern string) {
	p.t.Helper()
	p.waitForValue("(element => element.checkVisibility() ? element.innerText : '')(document.querySelector("+strconv.Quote(selector)+"))", pattern)
}

func TestStatusPageInBrowser(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	nodeURL, nodes := c.ListAPIURLs()[0], c.ListNodes()
	page := openStatusPage(t, nodeURL)

	const markupSKU = "<img src=x><b>tent</b>-FAMILY-6P-WATERPROOF-3000MM-FOREST-GREEN-XL"
	requireCatalogWrite(t, c, "POST /v1/skus", `{"skus":[{"sku":"`+markupSKU+`","price":0,"stock":1000000000}]}`)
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

	page.signIn("two words…")
	page.waitForText("#error", "not a token")
	page.signIn(c.Tokens.Storefront[0])
	page.waitForText("#error", "not the admin token")
	page.waitForValue("document.activeElement.id", "^token$")
	page.waitForValue("(document.querySelector('#token').value = 'x'.repeat(20000), document.querySelector('#sign-in').requestSubmit(), '')", "")
	page.waitForText("#error", "not a token")
	page.signIn("“" + c.Tokens.Admin[0] + "”")
	page.beforePoll = sendCheckouts
	page.waitForText("#committed", `^[1-9]`)
	page.waitForText("#received", `^[1-9]`)
	page.waitForText("#outcomes", `unknown_account`)
	page.waitForText("#duplicates", `^(4\d|50)\.\d%$`)
	page.waitForText("#p99", `\d+ ms`)
	page.waitForText("#in-doubt-age", `\d+ ms`)
	page.waitForText("#hot-skus", `^`+regexp.QuoteMeta(markupSKU)+`\s+[\d,.]+\s+999M`)
	page.waitForText("#zones", `(?s)Zone a.*Zone b.*Zone c`)
	// A card is left over when the last node of a zone is removed.
	page.waitForValue("(zones => zones.appendChild(zones.lastChild.cloneNode(true)).tagName)(document.querySelector('#zones'))", "DIV")
	page.waitForValue("String(document.querySelector('#zones').children.length)", "^3$")
	clustertest.WaitUntil(t, "the page names the leader of order-0", func() error {
		expected := c.RequireLeader("order-0") + "leads order group"
		text, err := chromedp.Run(page.browser, chromedp.Evaluate[string]("document.querySelector('#zones').innerText"))
		if err == nil && !strings.Contains(text, expected) {
			err = fmt.Errorf("got text %q, expected %q", text, expected)
		}
		return err
	})

	c.RequireNoError(chromedp.Do(page.browser, chromedp.EmulateViewport(390, 844)))
	page.waitForValue("(cell => String(document.documentElement.scrollWidth <= 390 && cell?.scrollWidth <= cell?.clientWidth))(document.querySelector('#hot-skus td'))", "true")

	page.beforePoll = func() { sendAPIRequest(t, "POST", nodeURL+"/v1/customers/ann/checkouts", "revoked", "key", "{}") }
	page.waitForText("#warnings", "wrong token")
	page.beforePoll = sendCheckouts

	pausedNode := nodes[len(nodes)-1]
	c.RequireNoError(c.Pause(pausedNode))
	page.waitForText("#verdict", `(?s)^Checkouts work.*cannot reach node `+pausedNode+`\.`)
	page.waitForText("#committed", `^[1-9]`)
	c.RequireNoError(c.Resume(pausedNode))

	c.RequireNoError(c.Pause(nodes[0]))
	page.waitForText("#error", "out of date")
	page.waitForText("#headline", "^Unknown")
	c.RequireNoError(c.Resume(nodes[0]))
	page.waitForValue("document.querySelector('#history-committed').getAttribute('d')", "^M.* M")

	c.RequireNoError(c.Kill(nodes[0]))
	page.beforePoll = func() {}
	page.waitForText("#error", "out of date")
	c.RequireNoError(chromedp.Do(page.browser, chromedp.Click(chromedp.CSS("#sign-out"))))
	page.waitForText("#error", "^$")
}

// The cluster has no traffic, so only the probes can reveal these faults.
func TestStatusPageAndReadinessDuringOutages(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1}), t.Context()
	page := openStatusPage(t, c.ListAPIURLs()[0])
	page.signIn(c.Tokens.Admin[0])
	allNodes, paymentNodes, zoneNodes := c.ListNodes(), c.RequireNodes("database:payment"), c.RequireNodes("zone:b")
	for _, outage := range []struct {
		injectFault     func() error
		expectedVerdict string
		unreadyNodes    []string
	}{
		{
			func() error { return c.Isolate(ctx, paymentNodes...) },
			`^Checkouts fail\n.*cut off nodes payment-1, payment-2, payment-3, payment-4, payment-5, and with them payment groups`, allNodes,
		},
		{
			func() error { return c.StallDisk(ctx, paymentNodes[:3]...) },
			`^Checkouts fail\n.*payment group.*At nodes payment-1, payment-2, payment-3: stalled_disk`, allNodes,
		},
		{
			func() error { return c.PartitionOneWay(ctx, zoneNodes, c.ListOtherNodes(zoneNodes...)) },
			`^Checkouts fail at zone b\n.*The network has cut off zone b\.`, zoneNodes,
		},
		{func() error { return c.Isolate(ctx, "gateway-1") }, `^Checkouts fail at node gateway-1\n`, []string{"gateway-1"}},
		{func() error { return c.FillDisk(ctx, "payment-5") }, `^Checkouts work\n.*At node payment-5: .*no space left`, nil},
	} {
		page.waitForText("#verdict", `^Checkouts work$`)
		c.RequireNoError(outage.injectFault())
		page.waitForText("#verdict", "(?s)"+outage.expectedVerdict)
		clustertest.WaitUntil(t, fmt.Sprint("/readyz is 503 at exactly ", outage.unreadyNodes), func() error {
			return operator.RunInParallel(c.GetConfig().Nodes, func(node config.Node) error {
				if err := c.GetOperator().CheckReady(ctx, node); (err != nil) != slices.Contains(outage.unreadyNodes, node.Name) {
					return fmt.Errorf("node %s returned the error %w", node.Name, err)
				}
				return nil
			})
		})
		c.RequireNoError(c.Heal(ctx))
	}
	c.RequireCommand("stop-writes")
	page.waitForText("#verdict", `(?s)^Checkouts fail\n+A problem listed below stops order group.*writes_stopped`)
}

// The serving node's side is zone a. A paused node is as silent, on both of its ports, as one beyond a partition.
func TestStatusPageOverTLSInPartitionOfAPIPorts(t *testing.T) {
	t.Parallel()
	c := clustertest.StartWithTLS(t)
	certificate, _, err := c.GetConfig().LoadPeerCredentials(c.GetConfig().Nodes[0])
	c.RequireNoError(err)
	keyHash := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
	page := openStatusPage(t, c.ListAPIURLs()[0], chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
	page.signIn(c.Tokens.Admin[0])
	page.waitForValue("location.protocol", "https:")
	page.waitForText("#zones", `(?s)4 of 4.*4 of 4.*2 of 2`)

	c.RequireNoError(c.Pause(c.RequireNodes("zone:b")...))
	page.waitForText("#verdict", `(?s)^Checkouts work\n.*cannot reach zone b\.`)
	c.RequireNoError(c.Pause(c.RequireNodes("zone:c")...))
	page.waitForText("#verdict", `(?s)^Checkouts fail at every node that order-1 can reach\n.*cannot reach zones b, c\..*other side`)
}
