package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

const nodeTLSScript = `
const [url, path] = process.argv.slice(1);
require("https").get(url, {ca: require("fs").readFileSync(path), allowPartialTrustChain: true}, (response) => response.resume());`

func loadTrustFile(t *testing.T, path string) *tls.Config {
	content, err := os.ReadFile(path)
	roots := x509.NewCertPool()
	if err != nil || !roots.AppendCertsFromPEM(content) {
		t.Fatalf("%s has no certificate: %v", path, err)
	}
	return &tls.Config{RootCAs: roots}
}

// requireTrust requires that Go, curl and Node.js all accept the certificate of url, or all refuse it.
func requireTrust(t *testing.T, url, trustPath string, isExpected bool) {
	t.Helper()
	response, goErr := (&http.Client{Transport: &http.Transport{TLSClientConfig: loadTrustFile(t, trustPath), DisableKeepAlives: true}}).Get(url)
	if goErr == nil {
		goErr = response.Body.Close()
	}
	_, curlErr := clustertest.RunProgram(t.Context(), "", clustertest.FindTool(t, "curl"), "-sS", "--noproxy", "*", "--cacert", trustPath, url)
	_, nodeErr := clustertest.RunProgram(t.Context(), "", clustertest.FindTool(t, "node"), "-e", nodeTLSScript, url, trustPath)
	for name, err := range map[string]error{"Go": goErr, "curl": curlErr, "Node.js": nodeErr} {
		if isExpected != (err == nil) || err != nil && !strings.Contains(err.Error(), "certificate") {
			t.Errorf("%s with %s got the error %v, but isExpected is %t", name, filepath.Base(trustPath), err, isExpected)
		}
	}
}

// startKeyServer returns the URL of a server that has the present key of a node, as the node's machine does.
func startKeyServer(t *testing.T, clusterConfig *config.Config, name string) string {
	directory := filepath.Join(clusterConfig.Directory, "nodes", name)
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, "node.pem"), filepath.Join(directory, "node.key"))
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{pair}}, slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL
}

func TestStorefrontsReachNodesWithEitherTrustFile(t *testing.T) {
	t.Parallel()
	c := clustertest.StartWithTLS(t)
	for _, path := range []string{filepath.Join(c.GetConfigDirectory(), "ca.pem"), c.GetConfig().GetTrustBundlePath()} {
		requireTrust(t, c.ListAPIURLs()[0]+"/healthz", path, true)
		clientConfig := getAdminConfig(c)
		clientConfig.TLS = loadTrustFile(t, path)
		_, err := openGoClient(t, clientConfig).GetRouting(t.Context())
		c.RequireNoError(err)
	}
}

func TestStorefrontsRefuseRetiredKeys(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{SparePaymentNodeCount: 1})
	clusterConfig := c.GetConfig()
	bundlePath, authorityPath := clusterConfig.GetTrustBundlePath(), filepath.Join(clusterConfig.Directory, "ca.pem")
	dead, err := clusterConfig.FindNode("payment-1")
	c.RequireNoError(err)
	deadURL, rotatedURL := startKeyServer(t, clusterConfig, dead.Name), startKeyServer(t, clusterConfig, "order-1")
	requireTrust(t, deadURL, bundlePath, true)
	requireTrust(t, rotatedURL, bundlePath, true)

	// A spare replaces a machine while ca.key is offline. The storefronts' bundle has that spare already.
	keyPath, offlinePath := filepath.Join(clusterConfig.Directory, "ca.key"), filepath.Join(t.TempDir(), "ca.key")
	c.RequireNoError(os.Rename(keyPath, offlinePath))
	c.RequireCommand("settings", "dead_node_timeout=10s")
	c.RequireNoError(c.Kill(dead.Name))
	spareURL := startKeyServer(t, clusterConfig, waitForReplacement(c, dead.ID))
	c.RequireCommand("settings", "dead_node_timeout=1h")
	requireTrust(t, spareURL, bundlePath, true)
	requireCommandOutput(c, "Removed the retired machines payment-1.", "trust-bundle")
	requireTrust(t, deadURL, bundlePath, false)

	// Without the metadata group, the command cannot know which machines are retired.
	c.RequireNoError(c.Kill(c.ListNodes()...))
	requireCommandError(t, c.Cluster, "no confirmation", "trust-bundle", "--timeout", "1s")
	requireCommandError(t, c.Cluster, "needs the current topology", "haproxy", "--timeout", "1s")

	// Nor can replace-node, which must not trust the dead machine again.
	c.RequireNoError(os.Rename(offlinePath, keyPath))
	rotated := clusterConfig.Nodes[0]
	c.RequireCommand("replace-node", "--name", rotated.Name, "--peer-address", rotated.PeerAddress, "--api-address", rotated.APIAddress)
	requireTrust(t, rotatedURL, bundlePath, false)
	requireTrust(t, deadURL, bundlePath, false)
	for _, url := range []string{spareURL, startKeyServer(t, clusterConfig, rotated.Name)} {
		requireTrust(t, url, bundlePath, true)
		requireTrust(t, url, authorityPath, true)
	}
}

func TestHAProxyFileNeedsNoTopologyBeforeBootstrap(t *testing.T) {
	t.Parallel()
	topology, err := devcluster.BuildTopology(devcluster.Options{BasePort: clustertest.ReservePorts(t, 10*devcluster.PortsPerNode)})
	if err != nil {
		t.Fatal(err)
	}
	created, err := config.Create(t.TempDir(), topology)
	if err != nil {
		t.Fatal(err)
	}
	if output, err := clustertest.RunCommand(t, "haproxy", "--config", created.Directory); err != nil || !strings.Contains(output, created.Nodes[0].APIAddress) {
		t.Errorf("got the error %v, expected a file with %s", err, created.Nodes[0].APIAddress)
	}
}
