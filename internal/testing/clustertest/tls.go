package clustertest

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// GetTLSHost returns a name of the loopback address at which a node's API uses TLS. Only the lowercase name is exempt
// from TLS, while the hosts file ignores case.
func GetTLSHost(t testing.TB) string {
	t.Helper()
	const host = "LOCALHOST"
	hostsFileResolver := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }}
	if _, err := hostsFileResolver.LookupHost(t.Context(), host); err != nil {
		t.Skipf("the hosts file does not resolve %s: %v", host, err)
	}
	return host
}

// StartWithTLS is Start for a default cluster whose API uses TLS.
func StartWithTLS(t testing.TB) *Cluster {
	t.Helper()
	host, directory := GetTLSHost(t), t.TempDir()
	topology, err := devcluster.BuildTopology(Options{BasePort: ReservePorts(t, 2*layout.ReplicaCount*devcluster.PortsPerNode)})
	if err != nil {
		t.Fatal(err)
	}
	for i := range topology.Nodes {
		topology.Nodes[i].APIAddress = strings.Replace(topology.Nodes[i].APIAddress, "127.0.0.1", host, 1)
	}
	if _, err := config.Create(filepath.Join(directory, "config"), topology); err != nil {
		t.Fatal(err)
	}
	return Start(t, Options{Directory: directory})
}

// NewHTTPClient returns an HTTP/1.1 client that trusts the cluster's certificates.
func (c *Cluster) NewHTTPClient() *http.Client {
	c.t.Helper()
	tlsConfig, err := c.GetConfig().LoadAPIClientTLS()
	c.RequireNoError(err)
	transport := &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: 100}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}
