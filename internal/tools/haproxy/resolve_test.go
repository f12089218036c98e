package haproxy

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// loopbackResolver resolves every name but its own value.
type loopbackResolver string

func (r loopbackResolver) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	if host == string(r) {
		return nil, &net.DNSError{Name: host, IsNotFound: true}
	}
	return []netip.Addr{netip.MustParseAddr("::ffff:127.0.0.1")}, nil
}

// formatUnresolvableName returns a name with a label of over 63 bytes, for which the C library fails without a query.
func formatUnresolvableName(index int) string { return fmt.Sprintf("node-%064d.invalid", index) }

func createConfigWithNames(t *testing.T, port int) *config.Config {
	topology, err := devcluster.BuildTopology(devcluster.Options{BasePort: 7100, OrderNodeCount: 5, PaymentNodeCount: 5})
	requireNoError(t, err)
	topology.APITLS = new(false)
	clusterConfig, err := config.Create(t.TempDir(), topology)
	requireNoError(t, err)
	for i := range clusterConfig.Nodes {
		clusterConfig.Nodes[i].APIAddress = fmt.Sprint(formatUnresolvableName(i), ":", port)
	}
	return clusterConfig
}

func TestProxyThatStartsDuringDNSOutageServes(t *testing.T) {
	server := newNodeServer(t, func(http.ResponseWriter, *http.Request) {})
	server.Start()
	clusterConfig := createConfigWithNames(t, server.Listener.Addr().(*net.TCPAddr).Port)
	conn := startEditedProxy(t, Options{Resolver: loopbackResolver(formatUnresolvableName(3))}, clusterConfig, strings.Clone).dial()
	sendRequest(t, conn, checkoutTarget, keyHeader)
	expectStatus(t, conn, http.StatusOK)
}

func TestProxyStartsWithIPAddressesAndOneUnresolvableName(t *testing.T) {
	server := newNodeServer(t, func(http.ResponseWriter, *http.Request) {})
	server.Start()
	clusterConfig := createConfigWithNames(t, server.Listener.Addr().(*net.TCPAddr).Port)
	for i := 1; i < len(clusterConfig.Nodes); i++ {
		clusterConfig.Nodes[i].APIAddress = server.Listener.Addr().String()
	}
	conn := startEditedProxy(t, Options{Resolver: loopbackResolver(formatUnresolvableName(0))}, clusterConfig, strings.Clone).dial()
	sendRequest(t, conn, checkoutTarget, keyHeader)
	expectStatus(t, conn, http.StatusOK)
}

// A reload then leaves the old process running.
func TestProxyWithoutAnyAddressDoesNotStart(t *testing.T) {
	text, err := Generate(createConfigWithNames(t, 7100), Options{BindAddress: "127.0.0.1:7000", MaxConnectionCount: 100})
	requireNoError(t, err)
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "haproxy.cfg"), []byte(text), 0o600))
	output, err := clustertest.RunProgram(t.Context(), directory, clustertest.FindTool(t, "haproxy"), "-c", "-f", "haproxy.cfg")
	if err == nil || !strings.Contains(fmt.Sprint(output, err), "could not resolve address") {
		t.Errorf("expected an error about an address, got %v", err)
	}
}
