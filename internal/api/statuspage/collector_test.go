package statuspage

import (
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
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
