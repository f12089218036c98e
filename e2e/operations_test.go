package e2e

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// storefrontLoad sends checkouts, none of which may fail, until it is stopped.
type storefrontLoad struct {
	t              *testing.T
	cluster        *clustertest.Cluster
	admin          *client.Client
	storefront     *client.Client
	accounts       []client.NewAccount
	committedCount atomic.Int64
	isStopped      atomic.Bool
	workers        sync.WaitGroup
}

func startStorefrontLoad(t *testing.T, c *clustertest.Cluster) *storefrontLoad {
	const customerCount, initialValue = 8, 1 << 40
	load := &storefrontLoad{t: t, cluster: c}
	load.admin, load.storefront = load.connect(c.Tokens.Admin[0]), load.connect(c.Tokens.Storefront[0])
	for i := range customerCount {
		load.accounts = append(load.accounts, client.NewAccount{CustomerID: fmt.Sprint("customer-", i), Balance: initialValue})
	}
	_, err := load.admin.CreateAccounts(t.Context(), load.accounts)
	c.RequireNoError(err)
	_, err = load.admin.CreateSKUs(t.Context(), []client.NewSKU{{SKU: "TENT", Price: 1, Stock: initialValue}})
	c.RequireNoError(err)
	load.startWorkers()
	return load
}

func (l *storefrontLoad) startWorkers() {
	l.isStopped.Store(false)
	l.t.Cleanup(l.stop)
	for _, account := range l.accounts {
		l.workers.Go(func() {
			for !l.isStopped.Load() {
				request := client.CheckoutRequest{CustomerID: account.CustomerID, IdempotencyKey: rand.Text(), Lines: []client.Line{{SKU: "TENT", Quantity: 1, UnitPrice: 1}}}
				if _, err := l.storefront.Checkout(l.t.Context(), request); err != nil {
					l.t.Errorf("checkout of %s: %v", account.CustomerID, err)
					return
				}
				l.committedCount.Add(1)
			}
		})
	}
	l.waitForProgress()
}

func (l *storefrontLoad) connect(token string) *client.Client {
	connection, err := client.New(client.Config{Endpoints: l.cluster.ListAPIURLs(), Token: token})
	l.cluster.RequireNoError(err)
	l.t.Cleanup(connection.Close)
	return connection
}

func (l *storefrontLoad) waitForProgress() {
	l.t.Helper()
	expectedCount := l.committedCount.Load() + 100
	clustertest.WaitUntil(l.t, "checkouts commit", func() error {
		if count := l.committedCount.Load(); count < expectedCount {
			return fmt.Errorf("%d committed; expected %d", count, expectedCount)
		}
		return nil
	})
}

func (l *storefrontLoad) stop() {
	l.isStopped.Store(true)
	l.workers.Wait()
}

// stopAndVerify requires exactly one order per acknowledged checkout, and a clean audit.
func (l *storefrontLoad) stopAndVerify() {
	l.t.Helper()
	l.waitForProgress()
	l.stop()
	var orderCount int64
	for _, err := range l.admin.ListOrders(l.t.Context(), client.ListOptions{}) {
		l.cluster.RequireNoError(err)
		orderCount++
	}
	if orderCount != l.committedCount.Load() {
		l.t.Errorf("%d orders are stored; expected %d", orderCount, l.committedCount.Load())
	}
	l.cluster.RequireCommand("audit")
}

func TestRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	load := startStorefrontLoad(t, c)
	for i, name := range c.ListNodes() {
		c.RequireCommand("fault", "restart", name, "--graceful", fmt.Sprint("--reboot=", i%2 == 1))
		c.RequireCommand("status", "--wait", "2m")
		load.waitForProgress()
	}
	load.stopAndVerify()
}

func TestReplaceMachinesUnderLoad(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	load := startStorefrontLoad(t, c)
	replacements := map[string]*clustertest.Program{}
	for _, group := range []string{"order-0", "payment-0"} {
		name, port, machine := c.RequireLeader(group), clustertest.ReservePorts(t, 2), t.TempDir()
		c.RequireNoError(c.Kill(name))
		c.RequireCommand("replace-node", "--name", name,
			"--peer-address", devcluster.FormatLoopbackAddress(port), "--api-address", devcluster.FormatLoopbackAddress(port+1))
		c.RequireCommand("fault", "reload")
		for otherName, other := range replacements {
			c.RequireCommand("export-node", "--name", otherName, "--out", filepath.Join(other.Directory, "config"))
			other.SendSignal(syscall.SIGHUP)
		}
		c.RequireCommand("export-node", "--name", name, "--out", filepath.Join(machine, "config"))
		replacements[name] = clustertest.StartProgram(t, machine, clustertest.BuildBinary(t), "node", "--config", "config", "--name", name, "--data", "data")
		c.RequireCommand("status", "--wait", "2m")
		// With two other members down, the group's quorum depends on the new machine.
		others := slices.DeleteFunc(c.RequireNodes("group:"+group), func(other string) bool { return other == name })[:2]
		c.RequireNoError(c.Stop(others...))
		load.waitForProgress()
		c.RequireNoError(c.Restart(devcluster.RestartOptions{}, others...))
		c.RequireCommand("status", "--wait", "2m")
	}
	load.stopAndVerify()
}

// waitForTokenStatus waits until every node answers a storefront request with a status code.
func waitForTokenStatus(t *testing.T, c *clustertest.Cluster, token string, expectedStatus int) {
	t.Helper()
	clustertest.WaitUntil(t, fmt.Sprint("all nodes answer ", expectedStatus), func() error {
		return operator.RunInParallel(c.ListAPIURLs(), func(url string) error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/v1/routing", nil)
			if err != nil {
				return err
			}
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != expectedStatus {
				return fmt.Errorf("%s answers %d", url, response.StatusCode)
			}
			return nil
		})
	})
}

func TestRotateTokensUnderLoad(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	load := startStorefrontLoad(t, c)
	c.RequireCommand("rotate-token", "storefront")
	c.RequireCommand("rotate-token", "admin")
	c.RequireNoError(c.Reload())
	tokens, err := c.GetConfig().LoadTokens()
	c.RequireNoError(err)
	for _, token := range slices.Concat(tokens.Admin, tokens.Storefront) {
		waitForTokenStatus(t, c, token, http.StatusOK)
	}
	load.waitForProgress()
	load.stop()
	load.admin, load.storefront = load.connect(tokens.Admin[0]), load.connect(tokens.Storefront[0])
	load.startWorkers()
	c.RequireCommand("rotate-token", "storefront", "--finish")
	c.RequireCommand("rotate-token", "admin", "--finish")
	c.RequireNoError(c.Reload())
	waitForTokenStatus(t, c, c.Tokens.Storefront[0], http.StatusUnauthorized)
	waitForTokenStatus(t, c, c.Tokens.Admin[0], http.StatusUnauthorized)
	load.stopAndVerify()
}

// writeSelfSignedAPICertificate writes api.pem, api.key and api-ca.pem for localhost, and returns a pool with only that root.
func writeSelfSignedAPICertificate(c *clustertest.Cluster) *x509.CertPool {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	c.RequireNoError(err)
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotAfter: time.Now().Add(time.Hour)}
	template.Subject.CommonName = "shop"
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	c.RequireNoError(err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(privateKey)
	c.RequireNoError(err)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	for name, content := range map[string][]byte{"api.pem": certificatePEM, "api-ca.pem": certificatePEM, "api.key": keyPEM} {
		c.RequireNoError(os.WriteFile(filepath.Join(c.GetConfigDirectory(), name), content, 0o600))
	}
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(certificatePEM)
	return pool
}

func TestUserSuppliedAPICertificate(t *testing.T) {
	t.Parallel()
	host := clustertest.GetTLSHost(t)
	c := clustertest.Start(t, clustertest.Options{})
	node := c.GetConfig().Nodes[0]
	address := strings.Replace(node.APIAddress, "127.0.0.1", host, 1)
	c.RequireNoError(c.Stop(node.Name))
	c.RequireCommand("replace-node", "--name", node.Name, "--peer-address", node.PeerAddress, "--api-address", address)
	c.RequireNoError(c.Reload())
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, node.Name))
	c.RequireReady()

	dialer := &tls.Dialer{Config: &tls.Config{RootCAs: writeSelfSignedAPICertificate(c)}}
	checkHandshake := func() error {
		connection, err := dialer.DialContext(t.Context(), "tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	}
	if err := checkHandshake(); !errors.As(err, new(x509.UnknownAuthorityError)) {
		t.Fatalf("handshake before the reload: %v; expected the cluster's own certificate", err)
	}
	c.RequireNoError(c.Reload())
	clustertest.WaitUntil(t, "the node serves the user's certificate", checkHandshake)
	c.RequireCommand("status", "--wait", "2m")
}

func TestNodeRefusesForeignDataDirectory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.RequireNoError(c.Stop("order-1", "order-2"))
	otherConfig, err := config.Create(t.TempDir(), config.Topology{Nodes: c.GetConfig().Nodes})
	c.RequireNoError(err)
	for _, test := range []struct{ configDirectory, name, dataOwner, expectedText string }{
		{otherConfig.Directory, "order-1", "order-1", c.GetConfig().ClusterID},
		{c.GetConfigDirectory(), "order-1", "order-2", `"order-2"`},
		{c.GetConfigDirectory(), "order-3", "order-3", "another process uses it"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := clustertest.RunProgram(ctx, "", clustertest.BuildBinary(t), "node",
			"--config", test.configDirectory, "--name", test.name, "--data", c.GetDataDirectory(test.dataOwner))
		cancel()
		if err == nil || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("error is %v; expected a refusal that contains %q", err, test.expectedText)
		}
	}
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, "order-1", "order-2"))
	c.RequireReady()
}

func TestFaultCommands(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	load := startStorefrontLoad(t, c)
	waitForReport := func(condition string, isExpected func(*operator.Report) bool) {
		t.Helper()
		clustertest.WaitUntil(t, condition, func() error {
			var report operator.Report
			output, _ := c.RunCommand("status", "--json")
			c.RequireNoError(json.Unmarshal([]byte(output), &report))
			if !isExpected(&report) {
				return fmt.Errorf("status:\n%s", report.FormatTable(true))
			}
			return nil
		})
	}
	isHealthy := func(report *operator.Report) bool { return report.CheckHealthy() == nil }
	c.RequireCommand("fault", "save-disk", "order-1")
	for _, commands := range [][2]string{
		{"kill", "restart"},
		{"pause", "resume"},
		{"partition", "heal"},
		{"partition --one-way out", "heal"},
		{"stall-disk", "heal"},
		{"fill-disk", "heal"},
	} {
		leader := c.RequireLeader("order-0")
		c.RequireCommand(append([]string{"fault"}, strings.Fields(commands[0]+" "+leader)...)...)
		waitForReport("the leader changes after "+commands[0], func(report *operator.Report) bool {
			return report.CheckLeaders() == nil && report.Groups[0].Leader != leader
		})
		load.waitForProgress()
		if commands[1] == "heal" {
			c.RequireCommand("fault", "heal")
		} else {
			c.RequireCommand("fault", commands[1], leader)
		}
		waitForReport("the cluster recovers from "+commands[0], isHealthy)
	}
	for _, disk := range []string{"old", "empty", "corrupt"} {
		c.RequireCommand("fault", "restart", "order-1", "--disk", disk)
		waitForReport("order-1 recovers from disk state "+disk, isHealthy)
	}
	c.RequireCommand("fault", "hold-decisions")
	waitForReport("transactions stay in doubt", func(report *operator.Report) bool {
		return slices.ContainsFunc(report.Groups, func(group operator.GroupReport) bool { return group.OldestInDoubtMilliseconds > 1000 })
	})
	c.RequireCommand("fault", "release-decisions")
	load.stopAndVerify()
}
