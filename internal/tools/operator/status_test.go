package operator

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestExpiredAPICertificateIsProblem(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"node":"order-1"}`) }))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	// Only a loopback address in its usual spelling turns TLS off.
	address := strings.Replace(server.Listener.Addr().String(), "127.0.0.1", "LOCALHOST", 1)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	for _, isExpired := range []bool{false, true} {
		now := server.Certificate().NotAfter.Add(-time.Hour)
		if isExpired {
			now = now.Add(2 * time.Hour)
		}
		access := AdminAccess{
			Config: &config.Config{Layout: new(layout.Layout), Nodes: []config.Node{{Name: "order-1", APIAddress: address}}},
			TLS:    &tls.Config{RootCAs: roots, ServerName: "example.com", Time: func() time.Time { return now }},
		}
		report := access.NewClient(&http.Transport{DisableKeepAlives: true}, time.Minute).CollectStatus(t.Context())
		table := report.FormatTable(false)
		if (report.CheckProblems() != nil) != isExpired || strings.Contains(table, "invalid_api_certificate") != isExpired {
			t.Errorf("with isExpired %t, CheckProblems returned %v, and the table is\n%s", isExpired, report.CheckProblems(), table)
		}
	}
}
