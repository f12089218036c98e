package client_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/config"
)

func TestRetiredKeyIsRefusedAfterItsSuccessor(t *testing.T) {
	t.Parallel()
	topology := config.Topology{GroupCounts: config.GroupCounts{OrderGroups: 1, InventoryGroups: 1, PaymentGroups: 1}}
	for i := range 10 {
		topology.Nodes = append(topology.Nodes, config.Node{
			Name: fmt.Sprint("node-", i), Role: []string{config.RoleOrder, config.RolePayment}[i/5], Zone: fmt.Sprint("zone-", i%3),
			PeerAddress: fmt.Sprint("127.0.0.1:", 7100+i), APIAddress: fmt.Sprint("127.0.0.1:", 7200+i), // Nothing dials these.
		})
	}
	cluster, err := config.Create(t.TempDir(), topology)
	if err != nil {
		t.Fatal(err)
	}
	clientTLS := new(tls.Config)
	loadServerTLS := func(index int) *tls.Config {
		certificate, authority, err := cluster.LoadPeerCredentials(cluster.Nodes[index])
		if err != nil {
			t.Fatal(err)
		}
		clientTLS.RootCAs = authority
		return &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true}
	}
	retired, otherNode := loadServerTLS(0), loadServerTLS(1)
	if cluster, err = cluster.ReplaceNode(cluster.Nodes[0].Name, "", ""); err != nil {
		t.Fatal(err)
	}
	successor := loadServerTLS(0)

	var serverTLS atomic.Pointer[tls.Config]
	server := newUnstartedServer(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close")
		_, _ = io.WriteString(w, `{"sku":"a"}`)
	})
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return serverTLS.Load(), nil }}
	server.StartTLS()
	c := newClient(t, client.Config{
		Endpoints: []string{server.URL}, Token: "token", TLS: clientTLS, DisableRouting: true, AttemptTimeout: time.Minute, RetryTimeout: time.Second,
	})
	for i, accepted := range []*tls.Config{retired, successor, otherNode, successor} {
		serverTLS.Store(accepted)
		if _, err := c.GetSKU(t.Context(), "a"); err != nil {
			t.Fatalf("certificate %d: %v", i, err)
		}
	}
	serverTLS.Store(retired)
	if _, err := c.GetSKU(t.Context(), "a"); err == nil || !strings.Contains(err.Error(), "is retired") {
		t.Errorf("GetSKU returned %v, expected a refusal of the retired key", err)
	}
}
