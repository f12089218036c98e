package client_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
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
	// The operator's own certificate is accepted, unless it has the name and usage of a renewed certificate of generation 0.
	authority, err := tls.LoadX509KeyPair(filepath.Join(cluster.Directory, "ca.pem"), filepath.Join(cluster.Directory, "ca.key"))
	if err != nil {
		t.Fatal(err)
	}
	for name, usages := range map[string][]x509.ExtKeyUsage{
		cluster.Nodes[0].Name: {x509.ExtKeyUsageServerAuth}, "api": {x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	} {
		own := successor.Certificates[0]
		template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, ExtKeyUsage: usages, IPAddresses: own.Leaf.IPAddresses, NotAfter: own.Leaf.NotAfter}
		encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, own.Leaf.PublicKey, authority.PrivateKey)
		if err != nil {
			t.Fatal(err)
		}
		serverTLS.Store(&tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: own.PrivateKey}}, SessionTicketsDisabled: true})
		if _, err := c.GetSKU(t.Context(), "a"); err != nil {
			t.Errorf("the API certificate for %s: %v", name, err)
		}
	}
	serverTLS.Store(retired)
	if _, err := c.GetSKU(t.Context(), "a"); err == nil || !strings.Contains(err.Error(), "is retired") {
		t.Errorf("GetSKU returned %v, expected a refusal of the retired key", err)
	}
}
