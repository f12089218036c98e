package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// enableTLS ends the plain connections, and returns the configuration of a client.
func (f *fixture) enableTLS() *tls.Config {
	certificate, authority, err := f.config.LoadPeerCredentials(f.config.Nodes[0])
	requireNoError(f.t, err)
	f.config.Nodes[0].APIAddress = "node.example:7200" // Loopback has no TLS. Nothing dials this address.
	requireNoError(f.t, f.server.Reload(f.config))
	return &tls.Config{RootCAs: authority, ServerName: certificate.Leaf.DNSNames[0]}
}

func TestH2spec(t *testing.T) {
	if _, err := exec.LookPath("h2spec"); err != nil && os.Getenv("CI") == "" {
		t.Skip("h2spec is not in PATH; .ci/run installs it")
	}
	for _, mode := range []string{"plain", "TLS"} {
		t.Run(mode, func(t *testing.T) {
			f := newFixture(t, respondWithCommit)
			host, port, err := net.SplitHostPort(f.address)
			requireNoError(t, err)
			arguments := []string{"--strict", "--timeout", "30", "--host", host, "--port", port, "--path", "/healthz"}
			if mode == "TLS" {
				f.enableTLS()
				arguments = append(arguments, "--tls", "--insecure")
			}
			output, err := exec.CommandContext(t.Context(), "h2spec", arguments...).CombinedOutput()
			if err != nil || !strings.Contains(string(output), " passed, 0 skipped, 0 failed") {
				t.Errorf("h2spec: %v\n%s", err, output[max(strings.Index(string(output), "Failures:"), 0):])
			}
		})
	}
}

func TestOneConnectionServesConcurrentRequestsAfterALPN(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	transport := &http.Transport{TLSClientConfig: f.enableTLS(), ForceAttemptHTTP2: true}
	f.client.Transport, f.scheme = transport, "https"
	expectEqual(t, "protocol", "HTTP/2.0", f.send("HEAD /v1/status", "").expectResponse(200).Proto)
	var clients sync.WaitGroup
	for i := range 2000 {
		clients.Go(func() {
			customer := strings.Repeat("c", 1+i%128)
			target, body := "POST /v1/customers/"+customer+"/checkouts", testCart
			if i%100 == 0 {
				target, body = "POST /v1/checkouts/batch", padBody(formatBatch(customer), 1000+1000*i)
			}
			if response := f.send(target, body); !strings.Contains(response.body, `"customer_id":"`+customer+`"`) {
				t.Errorf("request %d: got %d with %s", i, response.StatusCode, response.body)
			}
		})
	}
	clients.Wait()
	expectEqual(t, "connections", 1, f.server.listener.openCount.Load())
}

func TestShedRequestsAreAnsweredAndCounted(t *testing.T) {
	p := newRequestPath(t)
	p.blockLoop(t)
	p.backend.isOverloaded.Store(true)
	p.prepareHTTP2(t)
	p.expectResponses(t, checkoutsPerRead, `"overloaded"`)
	server := p.connection.worker.server
	expectEqual(t, "the rest of the read is shed", true, p.connection.hasShed)
	expectEqual(t, "shed checkouts", checkoutsPerRead, server.checkoutMetrics.Outcomes[schema.Overloaded].Load())
	expectEqual(t, "arrivals", checkoutsPerRead, server.metrics.CheckoutArrivals.Load())
}
