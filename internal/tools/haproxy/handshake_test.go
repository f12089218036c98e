package haproxy

import (
	"crypto/tls"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// During a stall, all requests of a new connection can time out, which leaves it idle with its handshake unfinished.
func TestUnfinishedHandshakeBlocksNoRequestOfAnotherThread(t *testing.T) {
	clusterConfig := createConfig(t)
	certificate, _, err := clusterConfig.LoadPeerCredentials(clusterConfig.Nodes[0])
	requireNoError(t, err)
	setAPIAddresses(clusterConfig, remoteAddress)
	released := make(chan struct{})
	server := newNodeServer(t, func(http.ResponseWriter, *http.Request) {})
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		<-released
		return nil, nil //nolint:nilnil // That keeps the configuration.
	}}
	server.StartTLS()
	release := sync.OnceFunc(func() { close(released) })
	defer release()

	// Each thread has its own address, and every request has one attempt, at the first node.
	secondThread := &proxy{t: t, address: devcluster.FormatLoopbackAddress(clustertest.ReservePorts(t, 1))}
	firstThread := startEditedProxy(t, Options{IsSingleHop: true}, clusterConfig, func(text string) string {
		text = regexp.MustCompile(`(?m) (check inter|track) .*$`).ReplaceAllString(text, "")
		return strings.NewReplacer(
			remoteAddress+" ", server.Listener.Addr().String()+" pool-purge-delay 1h ",
			"backlog 512", "thread 1\n    bind "+secondThread.address+" thread 2",
			"verify required", "verify none", // The server has the certificate of only one node.
			"nbthread 1", "nbthread 2", "retries 2", "retries 0", "retries 1", "retries 0",
		).Replace(text)
	})
	checkCheckoutStatus := func(p *proxy, expected int) error {
		conn := p.dial()
		defer conn.Close()
		sendRequest(t, conn, checkoutTarget, keyHeader)
		return checkStatus(conn, expected)
	}
	requireNoError(t, checkCheckoutStatus(firstThread, http.StatusServiceUnavailable))
	requireNoError(t, checkCheckoutStatus(secondThread, http.StatusServiceUnavailable))
	release()
	clustertest.WaitUntil(t, "the second thread reaches the node", func() error { return checkCheckoutStatus(secondThread, http.StatusOK) })
}
