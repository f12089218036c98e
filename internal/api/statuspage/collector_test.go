package statuspage

import (
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

func TestCollectorPollsLargeClusterWithUnresponsiveNodes(t *testing.T) {
	// These nodes know only the previous token of a rotation.
	responsive := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer previous" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer responsive.Close()
	unresponsive, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer unresponsive.Close()

	clusterConfig := &config.Config{Layout: layout.New(nil, 0)}
	for i := range 1000 {
		address := responsive.Listener.Addr()
		if i%10 == 9 {
			address = unresponsive.Addr()
		}
		clusterConfig.Nodes = append(clusterConfig.Nodes, config.Node{Name: fmt.Sprint("n", i), APIAddress: address.String()})
	}
	collector := NewCollector(Options{Config: clusterConfig, AdminTokens: []string{"current", "previous"}, GetReport: func() *Report { return &Report{} }})
	collector.getClient = func() (*http.Client, error) { return responsive.Client(), nil }

	expected, actual := map[string]int{"up": 900, "unreachable": 100}, map[string]int{}
	for deadline := time.Now().Add(2 * time.Minute); !maps.Equal(expected, actual); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("expected node states %v, got %v", expected, actual)
		}
		clear(actual)
		for _, node := range collector.GetOverview().Nodes {
			actual[node.State]++
		}
	}
}

func TestCollectorRefusesKeyThatOnlyPeersHaveRetired(t *testing.T) {
	topology, err := devcluster.BuildTopology(devcluster.Options{BasePort: 7100, OrderNodeCount: 5, PaymentNodeCount: 5})
	if err != nil {
		t.Fatal(err)
	}
	clusterConfig, err := config.Create(t.TempDir(), topology)
	if err != nil {
		t.Fatal(err)
	}
	certificate, _, err := clusterConfig.LoadPeerCredentials(clusterConfig.Nodes[1])
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.Config.SetKeepAlivesEnabled(false)
	server.StartTLS()
	defer server.Close()
	for _, generation := range []uint32{0, 1} {
		client, err := NewCollector(Options{Config: clusterConfig, ListGenerations: func() []uint32 { return []uint32{0, generation} }}).getClient()
		if err != nil {
			t.Fatal(err)
		}
		response, err := client.Get(server.URL)
		if err == nil {
			_ = response.Body.Close()
		}
		if (err == nil) != (generation == 0) || err != nil && !strings.Contains(err.Error(), "revoked") {
			t.Errorf("generation %d: got the error %v, expected a revocation only for generation 1", generation, err)
		}
	}
}
