package e2e

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

const proxiedCart = `{"lines":[{"sku":"a/b c","quantity":1,"unit_price":1}]}`

// proxiedCluster is a cluster behind HAProxy, with a client that never retries.
type proxiedCluster struct {
	*clustertest.Cluster
	t          *testing.T
	proxyURL   string
	httpClient *http.Client
	admin      *client.Client
	customers  []string
}

var proxyArguments = []string{"-q", "-db", "-f", "haproxy.cfg"}

// writeProxyConfig returns the directory in which HAProxy, started with proxyArguments, serves proxyURL.
func writeProxyConfig(t *testing.T, c *clustertest.Cluster, maxConnectionCount int, suffix string) (proxyURL, directory string) {
	address, directory := devcluster.FormatLoopbackAddress(clustertest.ReservePorts(t, 1)), t.TempDir()
	configuration := c.RequireCommand("haproxy", "--bind", address, "--max-connections", strconv.Itoa(maxConnectionCount))
	c.RequireNoError(os.WriteFile(filepath.Join(directory, "haproxy.cfg"), []byte(configuration+suffix), 0o600))
	return "http://" + address, directory
}

func startProxy(t *testing.T, c *clustertest.Cluster) *proxiedCluster {
	proxyURL, directory := writeProxyConfig(t, c, 200, "")
	clustertest.StartProgram(t, directory, clustertest.FindTool(t, "haproxy"), proxyArguments...)

	tlsConfig, err := c.GetConfig().LoadAPIClientTLS()
	c.RequireNoError(err)
	p := &proxiedCluster{Cluster: c, t: t, proxyURL: proxyURL, httpClient: c.NewHTTPClient()}
	p.admin = openGoClient(t, client.Config{Endpoints: c.ListAPIURLs(), Token: c.Tokens.Admin[0], TLS: tlsConfig})
	var accounts []client.NewAccount
	for i := range 16 {
		p.customers = append(p.customers, fmt.Sprintf("zoë+%d/?@shop example", i))
		accounts = append(accounts, client.NewAccount{CustomerID: p.customers[i], Balance: 1 << 40})
	}
	_, err = p.admin.CreateAccounts(t.Context(), accounts)
	c.RequireNoError(err)
	_, err = p.admin.CreateSKUs(t.Context(), []client.NewSKU{{SKU: "a/b c", Price: 1, Stock: 1 << 40}})
	c.RequireNoError(err)
	clustertest.WaitUntil(t, "HAProxy serves", func() error {
		_, err := p.sendRequest(http.MethodGet, p.proxyURL+"/readyz", "", http.StatusOK)
		return err
	})
	return p
}

// sendRequest uses a new idempotency key, and returns the response's body.
func (p *proxiedCluster) sendRequest(method, requestURL, body string, expectedStatus int) (string, error) {
	request, err := http.NewRequest(method, requestURL, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	request.GetBody = nil // Otherwise net/http resends a request that has an Idempotency-Key.
	request.Header.Set("Authorization", "Bearer "+p.Tokens.Admin[0])
	request.Header.Set("Idempotency-Key", rand.Text())
	response, err := p.httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != expectedStatus {
		return "", fmt.Errorf("%s %s returned %d %.300s, expected %d", method, requestURL, response.StatusCode, content, expectedStatus)
	}
	return string(content), err
}

func (p *proxiedCluster) getCustomerURL(customer string) string {
	return p.proxyURL + "/v1/customers/" + url.PathEscape(customer)
}

// waitUntilLeaderServes repeats a request until it raises a counter at the leader of name's group. It returns the body.
func (p *proxiedCluster) waitUntilLeaderServes(kind layout.Kind, name, operation string, send func() (string, error)) (body string) {
	p.t.Helper()
	clusterConfig := p.GetConfig()
	group := clusterConfig.Layout.Groups[clusterConfig.Layout.FindGroup(kind, layout.HashSlot([]byte(name)))].Name
	counterPattern := regexp.MustCompile(`http_requests_total\{operation="` + operation + `",outcome="ok"\} (\d+)`)
	clustertest.WaitUntil(p.t, "the leader of "+group+" serves "+operation, func() error {
		leader, err := clusterConfig.FindNode(p.RequireLeader(group))
		p.RequireNoError(err)
		readCount := func() (count int) {
			metrics, err := p.sendRequest(http.MethodGet, clusterConfig.GetAPIURL(leader)+"/metrics", "", http.StatusOK)
			if match := counterPattern.FindStringSubmatch(metrics); match != nil {
				count, err = strconv.Atoi(match[1])
			}
			p.RequireNoError(err)
			return count
		}
		// Round robin over other nodes could hit the leader once, but not several times in a row.
		const requestCount = 3
		startCount := readCount()
		for range requestCount {
			body, err = send()
			p.RequireNoError(err)
		}
		if count := readCount() - startCount; count != requestCount {
			return fmt.Errorf("node %s served %d of %d requests", leader.Name, count, requestCount)
		}
		return nil
	})
	return body
}

func TestHAProxyRoutesToLeadersOverTLS(t *testing.T) {
	t.Parallel()
	p := startProxy(t, clustertest.StartWithTLS(t))
	newRead := func(requestURL string) func() (string, error) {
		return func() (string, error) { return p.sendRequest(http.MethodGet, requestURL, "", http.StatusOK) }
	}
	for _, customer := range p.customers {
		order := p.waitUntilLeaderServes(layout.Order, customer, "checkout", func() (string, error) {
			return p.sendRequest(http.MethodPost, p.getCustomerURL(customer)+"/checkouts", proxiedCart, http.StatusCreated)
		})
		orderID := regexp.MustCompile(`"order_id":"(\w+)"`).FindStringSubmatch(order)[1]
		p.waitUntilLeaderServes(layout.Order, customer, "get_order", newRead(p.proxyURL+"/v1/orders/"+orderID))
		p.waitUntilLeaderServes(layout.Payment, customer, "get_charge", newRead(p.proxyURL+"/v1/charges/"+orderID))
		p.waitUntilLeaderServes(layout.Payment, customer, "get_account", newRead(p.getCustomerURL(customer)+"/account"))
	}
	p.waitUntilLeaderServes(layout.Inventory, "a/b c", "get_sku", newRead(p.proxyURL+"/v1/skus/a%2Fb%20c"))

	p.RequireNoError(p.Kill(p.ListNodes()...))
	body, err := p.sendRequest(http.MethodPost, p.getCustomerURL("x")+"/checkouts", proxiedCart, http.StatusServiceUnavailable)
	if err != nil || !strings.Contains(body, `"code":"unavailable"`) {
		t.Errorf("without nodes, the proxy returned %q and the error %v", body, err)
	}
}

func TestHAProxyPassesRefusalsOfNodes(t *testing.T) {
	t.Parallel()
	p := startProxy(t, clustertest.Start(t, clustertest.Options{}))
	for _, head := range []string{
		"a HTTP/1.1\r\nHost: a\r\nX: a\x00b", "a HTTP/1.1\r\nHost: a\r\nX: a\x01b", "a HTTP/1.1\r\nHost: a\r\nX: a\x0bb",
		"a HTTP/1.1\r\nHost: a\r\nX: a\x7fb", "a HTTP/1.1\r\nHost: a b", "te\x7fnt HTTP/1.1\r\nHost: a",
	} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(p.proxyURL, "http://"))
		p.RequireNoError(err)
		_, err = fmt.Fprintf(conn, "GET /v1/skus/%s\r\n\r\n", head)
		p.RequireNoError(err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		p.RequireNoError(err)
		p.RequireNoError(errors.Join(response.Body.Close(), conn.Close()))
		if response.StatusCode != http.StatusBadRequest {
			t.Errorf("the head %q got the status %d, expected 400", head, response.StatusCode)
		}
	}

	p.RequireCommand("stop-writes")
	// A response that takes over 250 ms causes a resend, after which the outcome is unknown.
	clustertest.WaitUntil(t, "a checkout gets writes_stopped", func() error {
		body, err := p.sendRequest(http.MethodPost, p.getCustomerURL(p.customers[0])+"/checkouts", proxiedCart, http.StatusServiceUnavailable)
		p.RequireNoError(err)
		if !strings.Contains(body, `"code":"writes_stopped"`) {
			return errors.New(body)
		}
		return nil
	})
}

func TestHAProxyHidesFailuresFromShoppers(t *testing.T) {
	t.Parallel()
	p := startProxy(t, clustertest.Start(t, clustertest.Options{}))
	var shoppers sync.WaitGroup
	var isStopped atomic.Bool
	stopShoppers := func() {
		isStopped.Store(true)
		shoppers.Wait()
	}
	defer stopShoppers()
	orderCounts := make([]atomic.Int64, len(p.customers))
	for i, customer := range p.customers {
		shoppers.Go(func() {
			for ; !isStopped.Load(); time.Sleep(20 * time.Millisecond) {
				_, readErr := p.sendRequest(http.MethodGet, p.proxyURL+"/v1/skus/a%2Fb%20c/availability", "", http.StatusOK)
				_, checkoutErr := p.sendRequest(http.MethodPost, p.getCustomerURL(customer)+"/checkouts", proxiedCart, http.StatusCreated)
				if err := errors.Join(readErr, checkoutErr); err != nil {
					t.Error(err)
				}
				orderCounts[i].Add(1)
			}
		})
	}
	waitForEveryShopper := func() {
		expectedCounts := make([]int64, len(orderCounts))
		for i := range orderCounts {
			expectedCounts[i] = orderCounts[i].Load() + 30
		}
		clustertest.WaitUntil(t, "every shopper buys", func() error {
			for i, expectedCount := range expectedCounts {
				if count := orderCounts[i].Load(); count < expectedCount {
					return fmt.Errorf("shopper %d has %d orders, expected %d", i, count, expectedCount)
				}
			}
			return nil
		})
	}
	for _, fault := range []struct {
		action, undoAction string
		isWholeZone        bool
	}{{"kill", "restart", false}, {"pause", "resume", false}, {"stop", "restart", false}, {"kill", "restart", true}, {"pause", "resume", true}, {"partition", "heal", true}} {
		waitForEveryShopper()
		leader, err := p.GetConfig().FindNode(p.RequireLeader("order-0"))
		p.RequireNoError(err)
		selector := leader.Name
		if fault.isWholeZone {
			selector = "zone:" + leader.Zone
		}
		t.Log("fault", fault.action, selector)
		p.RequireCommand("fault", fault.action, selector)
		waitForEveryShopper()
		if fault.undoAction == "heal" {
			p.RequireCommand("fault", "heal")
		} else {
			p.RequireCommand("fault", fault.undoAction, selector)
		}
		p.RequireReady()
	}
	stopShoppers()
	for i, customer := range p.customers {
		if count := countListRows(t, p.admin.ListCustomerOrders(t.Context(), customer, client.ListOptions{})); int64(count) != orderCounts[i].Load() {
			t.Errorf("%q has %d orders, expected %d", customer, count, orderCounts[i].Load())
		}
	}
	p.RequireCommand("audit")
}

func TestHAProxyWaitsForClusterThatIsSlowerThanItsFirstAttempts(t *testing.T) {
	t.Parallel()
	p := startProxy(t, clustertest.Start(t, clustertest.Options{}))
	p.RequireCommand("fault", "slow", "all", "--delay", "140ms")
	_, err := p.admin.GetSKU(t.Context(), "a/b c") // It outlasts the elections that the delay causes.
	p.RequireNoError(err)
	for range 3 {
		_, err := p.sendRequest(http.MethodGet, p.proxyURL+"/v1/skus/a%2Fb%20c", "", http.StatusOK)
		p.RequireNoError(err)
	}
}
